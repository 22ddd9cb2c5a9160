# An observer's key could raise critical accusations

**Found by** the independent test of links, as a lead.

**How it showed.** A notice under an observer's or a reader's key made `health` critical with `uncertified-chain`, and advised revoking an honest approver.

**Cause.** Commands report an approver that shows them a false map, so approvers take such notices. An alert was an accusation by its kind alone, whoever said so.

**Fix.** An alert that has no proof, and no reporter but observers and readers, is a notice. Its advice names the key that it rests on. Another reporter's word makes it an accusation again.

**Test.** `an_observers_bare_word_accuses_no_one`.

**Cost.** An approver that lies only to commands or backups raises a warning, where it was critical. Refusing such notices was rejected, since it would go unreported.
