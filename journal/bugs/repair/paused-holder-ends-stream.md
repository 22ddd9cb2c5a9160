# A paused holder made a copy begin its image again

**Found by** seed 11 of the simulator's mode `outages`, whose check allows one image for each repair.

**Cause.** A streamed image needs both of its holders to the end. After three overdue pieces the copy gave it up, to ask for an image that one holder can send. In the seed, one of only two holders was paused for 2.6 s. No other image could be agreed without that holder, so the copy only threw away what it had, and began again when the holder returned.

**Fix.** An overdue piece counts against a stream only while a new round could succeed. Otherwise the copy waits, for as long as the holders keep the image.

**Review.** Another model read the fix, and found nothing wrong. The wait is bounded as for any image. A holder that stays away is given up as a source, and its overdue pieces then count again.

**Test.** `a_copy_keeps_its_image_through_a_pause_of_one_of_only_two_holders`, and the planted bug `paused-holder-ends-stream`.
