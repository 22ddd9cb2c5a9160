# Operator's commands that one approver cannot mislead

> **Links and operators.** Answers that one approver cannot bend.

**The problem.** The design survives one lying approver, but a `status` that asks whichever approver answers first would
let that one hide a lost rack or an alert from the operators.

Options for figures, which approvers do not sign and which honestly differ from moment to moment:

- Require three equal answers: honest approvers rarely agree exactly during a repair, which is when `status` matters.
- Take the worst: hides nothing, but a liar, or an honest approver that has just restarted, could keep the cluster looking
  sick for ever and stall every script that waits on it.
- Chosen: the second-worst of each figure. With three or more answers it lies between two honest ones. The figures of one
  output may come from different approvers, so during a repair they need not add up exactly.

Alerts are signed, so there the union is right, and each keeps the strongest evidence that any approver gave. `audit`
reads on from every approver, and needs two to reach their own heads.

## Stopping processes that `dev` did not start

Scripts restart a killed process from its `argv`, then stop and resume `dev`, which would find that process holding its
port. Pid files would let `dev` signal it, but a stale pid may be a stranger's. Instead each process holds a shared lock on
one file and leaves when the file is not empty; the exclusive lock then proves that all have gone. That costs each process
ten `fstat` calls a second, and also clears up after a `dev` that was killed.
