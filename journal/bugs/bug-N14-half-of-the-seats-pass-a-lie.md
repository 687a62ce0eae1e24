# N14: seats that checked nothing could pass a lie

**Found by** reading, in the design of [finality](../decisions/finality.md).

**How it showed.** Of two seats, one runs with `--share 0` or is false, and the other is away. A lie became final as its window closed.

**Cause.** Finality waited for half of the seats, and a report does not say how much was checked. With 200 seats that each check a hundredth, the one that would find a lie is as likely to be in the other half.

**Fix.** The frontier follows the slowest seat. That also removes the count of which seats are an answer's, and the skip past a seat that was once alone.
To have seats declare their share was rejected, since it mends only the honest case.

**Cost.** This gives up the promise that dead seats delay nothing if they are at most half. Now any one that is dead, stopped or hostile holds up its model's payments until its allowance is spent: 4 hours by default, and once.
A server that sells at its cap stops meanwhile. The operator can end the wait by barring the seat. Where seats are open to all, new keys can keep every payment an allowance late, and no later.

**Tests.** The frontier's model check now requires that a lie waits for one honest seat, among any others. rules `a_lie_waits_for_an_absent_seat_though_the_other_reports_without_checking`.
The simulator, `tollgate check` and the black-box check hold finality to every seat, and the wait to one allowance.
`tollgate check` at first failed a sound run, since it took a false seat that had missed a report to be still held. It now asks for the reports of honest seats only.
