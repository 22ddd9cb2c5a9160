//! Compiles the library that the fault tests preload into a cluster's processes.

use std::path::Path;

fn main() {
    println!("cargo::rerun-if-changed=src/shim.c");
    let library = Path::new(&std::env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR")).join("shim.so");
    let mut compiler = cc::Build::new().opt_level(2).get_compiler().to_command();
    let status = compiler.args(["-shared", "src/shim.c", "-ldl", "-o"]).arg(library).status();
    assert!(status.expect("the C compiler runs").success(), "shim.c does not compile");
}
