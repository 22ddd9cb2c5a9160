# A map that an epoch had left wrong got honest nodes accused

**Found by** an independent test of upgrades, which saw `forged-snapshot` once after an epoch under the third rules, an upgrade and a second epoch. This cause was found by reading, and may not be the only one.

**How it showed.** Under the third rules the map adopts only a range's last receipt, so it can list a range at its true version with the wrong keys. A copy that then needed an image accused its holders, and still had not taken one 80 s after the upgrade had mended the map.

**Cause.** After an epoch, an image that was *ahead* of the map was refused without an accusation. One that differed at the *same* version still counted as forged.

**Fix.** No image that merely differs from the map is an accusation while the map may be mistaken: for an hour after an epoch, for as long as older rules follow one, and for the seconds after the amendment that ends those.

**Test.** `an_image_of_a_range_whose_keys_the_map_has_wrong_gets_no_one_accused`.

**Cost.** In those times a forged image is refused as before, but with no alert.
