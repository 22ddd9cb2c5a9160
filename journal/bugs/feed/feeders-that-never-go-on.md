# Feeders and spares that never went on

**Found by** the independent test of the feed. Each script shows one.

| Script | Cause | Fix |
|---|---|---|
| `spare-keeps-long-beat-from-ending` | A spare took a long beat for a dead feeder, and each takeover began it again | The one at work keeps changing a small object, unless it waits for the nodes |
| `spare-feeder-hangs-beside-down-node` | It waited for the records of a beat that was archived | It gives up an order once that has its manifest |
| `paused-spare-is-blind-after-prune` | It listed the archive only once | It follows the archive as a serving feeder does |
| `feeder-floods-its-own-link` | Each repeated question got a whole page, and pages never shrank | A repeat gets a few bytes, behind the page, which show whether that was lost. Pages shrink until each takes a second |
| `feeder-cannot-start-after-spare-was-added` | It judged the archive's signer by its old charter, before it had a link | At its start it checks only the cluster |
| `retired-feeder-keeps-feed-on-for-good` | `--remove` took only serving members | It takes any that is listed, and `draft replace` passes the right on |

Retiring the only feeder still leaves the feed on. To turn it off then would drop the records that its successor needs.

**Test.** Also `a_page_on_a_slow_link_is_sent_once_and_again_only_if_it_is_lost`, `a_spare_takes_over_only_once_the_other_feeder_shows_no_work`, `a_share_gives_up_an_order_whose_beat_is_archived_without_it` and `a_retired_feeder_can_be_taken_off_the_list`.

**Cost.** One small write to the store for each 2 s of a long beat.
