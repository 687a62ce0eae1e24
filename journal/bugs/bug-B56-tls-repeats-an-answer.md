# B56: under TLS, a new request got an answer that had been delivered

**Found by** an independent test of the clients, the first to buy through `--tls-cert`.

**How it showed.** A client sent one body with no seed ten times, and each time read the whole response and closed, as `requests.post` does. Answers came back
that had been delivered before, also to another API key. It needed no fault, and showed in three runs of three. Without TLS all ten differed.

**Cause.** A response counts as lost if over eight bytes are still unacknowledged once its peer has closed, and a like request then takes the purchase up.
Eight bytes allow for the end of chunked framing and the close. But TLS answers a close with an alert of 24 bytes, which the peer is no longer there to acknowledge.

**Fix.** `TlsConnection` has the connection count what is written after the last content was flushed, and those bytes are allowed for. That also covers the end of a
chunked body, which TLS wraps in a record of its own.

A larger constant cannot work. The alert, that record and the close come to 52 bytes, and a lost `data: [DONE]` with the body's end and the close comes to 47 if the alert cannot be written.

**Cost.** One addition for each write.

**Tests.** `a_peer_that_misses_only_the_framing_and_the_goodbye_has_received_its_response` failed before the fix. `a_peer_that_misses_the_last_event_has_not_received_its_response` holds the other side.
