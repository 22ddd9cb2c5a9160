# shellcheck shell=bash
# Starts the cluster of a measuring script, which sources this file.

countersign=${COUNTERSIGN:-$(dirname "${BASH_SOURCE[0]}")/../target/release/countersign}

# start_cluster FOLDER FLAG...: returns once `countersign dev` is ready, with its process id in $dev. Its output
# goes to FOLDER.log. When the script exits, it stops the cluster and deletes FOLDER.
#
# PORT in the environment is the first router's port, and CLUSTER_CORES lists the cores that the cluster may use.
start_cluster() {
    local port=${PORT:-6380}
    cluster=$1
    ${CLUSTER_CORES:+taskset -c "$CLUSTER_CORES"} \
        "$countersign" dev --dir "$@" --port "$port" --base-port $((port + 100)) >"$cluster.log" 2>&1 &
    dev=$!
    trap 'kill $dev; wait $dev; rm -r "$cluster"' EXIT
    until grep -qs ^ready "$cluster.log"; do
        kill -0 $dev || { cat "$cluster.log" >&2; exit 1; }
        sleep 0.2
    done
}
