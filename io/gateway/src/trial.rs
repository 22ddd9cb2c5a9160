//! Designs on trial, chosen by variables in the environment.
#![allow(unsafe_code)]

use std::os::fd::RawFd;
use std::sync::LazyLock;

use io_uring::{IoUring, opcode, types::Fd};

pub fn knob(name: &str) -> Option<u64> {
    std::env::var(format!("TRIAL_{name}")).ok()?.parse().ok()
}

pub static URING: LazyLock<bool> = LazyLock::new(|| knob("URING").is_some());
pub static SLEEP: LazyLock<bool> = LazyLock::new(|| knob("SLEEP").is_some());
pub static COPY: LazyLock<bool> = LazyLock::new(|| knob("COPY").is_some());
pub static OVERLAP_US: LazyLock<Option<u64>> = LazyLock::new(|| knob("OVERLAP_US"));
pub static GAP_US: LazyLock<Option<u64>> = LazyLock::new(|| knob("GAP_US"));

const ENTRIES: usize = 512;
const MSG_DONTWAIT: i32 = 0x40;

thread_local! {
    static RING: std::cell::RefCell<IoUring> =
        IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(ENTRIES as u32).unwrap().into();
}

/// Reads or writes many sockets in one system call, and returns each one's result.
pub fn transfer(writes: bool, buffers: &[(RawFd, *mut u8, usize)]) -> Vec<i32> {
    let mut results = vec![0; buffers.len()];
    RING.with_borrow_mut(|ring| {
        for (chunk, results) in buffers.chunks(ENTRIES).zip(results.chunks_mut(ENTRIES)) {
            for (place, &(fd, start, length)) in chunk.iter().enumerate() {
                let entry = match writes {
                    true => opcode::Send::new(Fd(fd), start, length as u32).flags(MSG_DONTWAIT).build(),
                    false => opcode::Recv::new(Fd(fd), start, length as u32).flags(MSG_DONTWAIT).build(),
                };
                // The buffers outlive the wait below.
                unsafe { ring.submission().push(&entry.user_data(place as u64)).unwrap() };
            }
            ring.submit_and_wait(chunk.len()).unwrap();
            ring.completion().for_each(|done| results[done.user_data() as usize] = done.result());
        }
    });
    results
}
