# shellcheck shell=bash
# Builds the program with a profile of its own run, which lets the compiler keep the usual path's code together.
# journal/decisions/tuned-builds.md has what that gains.

# tune FOLDER INSTALL ARGUMENT...: INSTALL runs `cargo install` with what it is given. It is called once for a program that
# counts, and after that has served some load, again with the ARGUMENTs. FOLDER is for the builds and the load's data.
#
# It needs the llvm-profdata of rustc's own LLVM, and ports BASE_PORT (29000) to 100 above it.
tune() {
    local folder=$1 install=$2 host llvm profdata
    shift 2
    host=$(rustc --print host-tuple)
    llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
    profdata=$(PATH=$(rustc --print sysroot)/lib/rustlib/$host/bin:$PATH command -v llvm-profdata) || true
    if [[ $("${profdata:-false}" --version 2>&1) != *"version $llvm."* ]]; then
        echo "this needs the llvm-profdata of LLVM $llvm: run \`rustup component add llvm-tools\`, or put one on PATH" >&2
        return 1
    fi
    # Naming the target keeps the flags away from build scripts.
    local run=$folder/run build=(--profile tuned --target "$host" --target-dir "$folder")
    rm -rf "$run"
    RUSTFLAGS="${RUSTFLAGS:-} -Cprofile-generate=$run/counts" "$install" "${build[@]}" --root "$run"
    (train "$run/bin/countersign" "$run/cluster")
    "$profdata" merge --output "$run/profile" "$run/counts"
    RUSTFLAGS="${RUSTFLAGS:-} -Cprofile-use=$run/profile" "$install" "${build[@]}" "$@"
    rm -r "$run"
}

# Code that never runs here is compiled for size. So the nodes have less memory than data, and one is lost at the end.
# Every load is a closed loop, which no machine is too slow for. Each process writes its counts as it ends.
train() {
    local PORT=${BASE_PORT:-29000} workload seconds=
    # shellcheck source=scripts/cluster.sh
    COUNTERSIGN=$1 source "$(dirname "${BASH_SOURCE[0]}")/cluster.sh"
    start_cluster "$2" --nodes 6 --racks 6 --ranges 1200 --memory 160MiB
    bench() { "$countersign" bench --dir "$cluster" --keys 200000 --duration "${seconds:-4}s" "$@"; }
    for workload in realistic values; do
        bench --workload "$workload" --connections 16 --pipeline 64 --preload
        bench --workload "$workload" --connections 200 --pipeline 1 --loaded --skew 0.8
    done
    bench --workload payments --reads 30 --connections 200 --pipeline 1
    bench --workload transfers --connections 200 --pipeline 1
    bench --workload transfers --interbank --connections 16 --pipeline 16
    kill "$(sed -n '/"name": "n1"/,/}/s/.*"pid": \([0-9]*\).*/\1/p' "$cluster/cluster.json")"
    seconds=12 bench --workload values --connections 50 --pipeline 1 --loaded
}
