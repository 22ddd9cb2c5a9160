# A file under the old key returns after a conversion

**Found by** the test that crashes a conversion at every step, once a change to merges had shifted its seeds.

**How it showed.** A rotation of the disk key had ended. After a power cut, a file under the old key was back in `damaged/`.

**Cause.** The process was killed between removing that file and syncing its folder. The next one found nothing to convert there, and so never synced.

**Fix.** A conversion syncs that folder before it ends, whatever it found.

**Test.** `a_crash_at_any_step_of_a_conversion_loses_nothing_and_leaves_nothing_behind`, by one of its seeds, which a later change may shift again.
