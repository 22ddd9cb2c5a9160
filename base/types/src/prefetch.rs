//! Asks the processor for memory that is about to be used, and does not wait for it. A loop that does so for each item
//! of a batch waits for memory once, where using the items one by one would wait for each in turn.
//!
//! Some processors keep only about twenty lines under way, and drop further requests. So a long list is fetched either by
//! [`load`], or a few items at a time while it is used, by [`rolling`]. See `journal/decisions/dropped-prefetches.md`.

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

#[inline(always)]
pub fn value<T: ?Sized>(value: &T) {
    lines(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The first `bytes` of a buffer's spare room.
#[inline(always)]
pub fn spare<T>(buffer: &Vec<T>, bytes: usize) {
    if buffer.len() < buffer.capacity() {
        lines(buffer.as_ptr_range().end.cast(), bytes);
    }
}

/// The last item of a queue, and the place of the next one that is added.
#[inline(always)]
pub fn back<T>(queue: &VecDeque<T>) {
    lines(next_place(queue).wrapping_sub(1).cast(), 2 * size_of::<T>());
}

/// The first item of a queue, and that place.
#[inline(always)]
pub fn ends<T>(queue: &VecDeque<T>) {
    queue.front().into_iter().for_each(value);
    lines(next_place(queue).cast(), size_of::<T>());
}

#[inline(always)]
fn next_place<T>(queue: &VecDeque<T>) -> *const T {
    let (front, back) = queue.as_slices();
    if back.is_empty() { front } else { back }.as_ptr_range().end
}

/// Fetches bytes by reading them, which the processor never drops. A short loop of these waits for many at once.
#[inline(always)]
pub fn load(bytes: &[u8]) {
    let bytes = &bytes[..bytes.len().min(MOST_BYTES)];
    std::hint::black_box(
        bytes.iter().step_by(LINE_BYTES).chain(bytes.last()).fold(0, |all, byte| all | byte),
    );
}

/// To be called before each item of a list is used. It has `ask` fetch for the items that are 1 to `depths` places further
/// on. An item's first call has depth 0, and each later one may read what the one before has asked for.
#[inline(always)]
pub fn rolling(is_first: bool, depths: usize, mut ask: impl FnMut(usize, usize)) {
    for depth in (0..depths).filter(|_| is_first) {
        (0..depths - depth).for_each(|places| ask(places, depth));
    }
    (0..depths).rev().for_each(|depth| ask(depths - depth, depth));
}
