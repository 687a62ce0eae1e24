# C25: a host whose wall clock was before 1975 could not reach the judge

Fixed.

**Found by** a tester of the judge, who shifted the clocks of real processes. It takes a reboot with a dead clock battery, and no time service.

**How it showed.** A server that restarted in 1970 never connected, and 10 and 14 right answers fell in two runs with an allowance of 10 s. A replica in 1970 never rejoined, and blamed its peers.

**Cause.** A cluster's certificates are valid from 1975 to 4096, and TLS held them against the wall clock.

**The fix.** TLS is given a fixed time, in the year 2000. The certificates are never renewed, so their dates protected nothing. tonic's TLS takes no clock, so the peers' port now makes its own handshakes, as the parties' port does.
An earlier date in new certificates would not have helped existing clusters.

**Test.** tollgate `no_certificate_is_held_against_the_wall_clock` runs a market on certificates that ended in 2001. It fails without the fix.

**Cost.** None is known. A client that is written with another TLS library still needs a clock past 1975.
