# A whole image was streamed to a destination that then turned it down

**Found by** the simulator's count of streams that begin again in a calm, which 5 of 43 seeds of `proofs` had.

**Cause.** A voter that needs an image also asks the destination of an open move, which may have become a voter. That then has an empty copy, and asks for an image itself, before the leader has added it. No copy takes an image in which it has no seat. A pulled image ends at its first piece, but a stream's summary is looked at only when all of it has come.
So each round sent the whole range for nothing, while the range's own voter waited for the same sender.

**Fix.** A holder streams nothing to a copy that the image does not seat. It only hashes, as it did before there were streams. None of 90 seeds then threw one away.

**Tests.** `nothing_is_streamed_to_a_destination_whose_move_has_yet_to_begin`, and the planted bug `stream-to-the-unseated`. A search of 200 seeds had been kept as an expected failure, for 33 minutes of a core. The usual 30 seeds now assert that no stream is thrown away.

The scenario first passed with the bug too. Its messages take no time, so the manifests agree before a second piece is asked for. It now looks for the first.
