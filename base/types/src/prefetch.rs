//! Asks the processor for memory that is about to be used, and does not wait for it. A loop that does so for each item
//! of a batch waits for memory once, where using the items one by one would wait for each in turn.

use std::collections::VecDeque;

const LINE_BYTES: usize = 64;
/// The processor goes on by itself through a longer value.
const MOST_BYTES: usize = 5 << 10;

#[inline(always)]
fn lines(start: *const u8, bytes: usize) {
    for offset in (0..bytes.min(MOST_BYTES) + LINE_BYTES - 1).step_by(LINE_BYTES) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}

/// Only the line in which it begins.
#[inline(always)]
pub fn line<T>(value: &T) {
    lines(std::ptr::from_ref(value).cast(), 1);
}

#[inline(always)]
pub fn value<T: ?Sized>(value: &T) {
    lines(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The first item of a queue, and the place of the next one that is added.
#[inline(always)]
pub fn ends<T>(queue: &VecDeque<T>) {
    let (front, back) = queue.as_slices();
    if !front.is_empty() {
        lines(front.as_ptr().cast(), size_of::<T>());
    }
    lines(if back.is_empty() { front } else { back }.as_ptr_range().end.cast(), size_of::<T>());
}
