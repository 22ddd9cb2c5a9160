# A voter took an image for a step that it could not check

**Found by** `proofs` 26, once payments had shifted the default seeds. It was already a known issue.

**Cause.** An order was signed with an approver's key that was then replaced, and ended while one voter was behind. A replaced key can sign any past, so that voter refused the order's step, and only an image took it further.

**Fix.** Such a step is like any other entry that a copy cannot check: it is taken once two other voters hold it. Steps of an order that an epoch made void, or of a range that the map no longer has, still need an image.

**Test.** `a_voter_takes_no_image_for_a_step_that_replaced_approvers_keys_ordered`, which used to be expected to fail.
