# A paused holder made a copy begin its image again

**Found by** seed 11 of the simulator's mode `outages`, whose check allows one image for each repair.

**Cause.** A streamed image needs both of its holders to the end. After three overdue pieces the copy gave it up, to ask for an image that one holder can send. In the seed, one of only two holders was paused for 2.6 s. No other image could be agreed without that holder, so the copy only threw away what it had, and began again when the holder returned.

**Fix.** An overdue piece counts against a stream only while a new round could succeed. Otherwise the copy waits, for as long as the holders keep the image.

**Review.** Another model read the fix, and found it sound but short. A holder that is cut off, and not paused, let its image go after 5 s (`outages` 120001017). Both ends of a stream now wait up to 30 s, unless approvers have lost the other.

**Test.** `a_copy_keeps_its_image_through_a_pause_of_one_of_only_two_holders`, and the planted bug `paused-holder-ends-stream`.
