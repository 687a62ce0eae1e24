# C20: one account's bad signatures jammed the parties' port

Fixed. It came with [signed tickets](bug-C2-stolen-key.md#signed-tickets).

**Found by** the reviewer of [C2's ceiling and tickets](bug-C2-stolen-key.md#a-review-of-the-ceiling-the-tickets-and-the-buyers).

**How it showed.** An account with one credit sent the leader the same ticket over and over, with a good MAC and a bad signature, each time from another address. A bonded party kept dialling, one call at a time.
Each flood ran once, for 15 s, on four cores of a busy machine.

| The flood's calls | Calls sent | Pace of log time | The party's longest wait | Log time in that wait |
|---|--:|--:|--:|--:|
| No ticket | 382,200 | 0.98 | 0.23 s | 0.27 s |
| A bad signature | 267,362 | 0.26 | 15.17 s | 3.67 s |
| The same, after the fix | 398,644 | 0.94 | 0.22 s | 0.25 s |

**Cause.** The lobby checked one bad signature a second for each key *and address*, and addresses are cheap. The probe held the clock for most of the jam, but got in now and then.

By reading, an eavesdropper with no account could do the same. The MAC did not cover the signature, and a ticket that is refused is not used up. From the party's own address, such copies also made a stranger of the party.

**The fix.** Once four addresses have forged a key's ticket within a second, its tickets are checked only at the address from which it was last admitted. The MAC now covers the signature, which is over the serial and the hello.

**Tests.** judge `one_key_has_few_bad_signatures_checked` and `an_eavesdropper_cannot_have_a_bad_signature_checked`. Each fails without its half.
`a_replicas_key_does_not_pass_for_a_party_that_signs_its_tickets` now has the thief sign its forgery and make the MAC over that, so that it still reaches the signature's check.

**What it cost.** The signed ticket's format changed, and the unsigned one's did not. A thief with a replica's key and four addresses can make a party a stranger at that one replica's lobby, anywhere but at its last address.

**Not tried.** More accounts than the holders' line has places, each with good signatures. They take each other's places, so by reading each of their calls has a signature checked. Only the operator opens accounts.

## An independent review

By reading alone. The changed test is as strict. Its forgery has a good MAC, which the new `looks_good` assertion shows, so only the signature's check can refuse it. Its other assertions are unchanged.
