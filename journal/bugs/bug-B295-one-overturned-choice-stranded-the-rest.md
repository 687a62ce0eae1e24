# B295: one overturned choice stranded the others, which were paid for

**Found by** an independent record of clients' requests.

**How it showed.** A keyed request for eight choices met a cheater. Its error said that a retry would take up the other six, and every retry got a 410. A new key paid for all eight again.

**Cause.** A keyed choice had one nonce for good, and one failure fails the whole request. With no key, an SDK's retry got the 410 once, and gave up.

**Fix.** A keyed choice has a chain of up to 16 nonces, and takes the first whose answer is not overturned. The judge alone decides that, so every gateway agrees. With no key, the fallen purchase is passed over.
If no choice stands, a keyed request still gets its 410. That also keeps a reused key from buying anything, since only a standing choice shows whose key it is.
An audited choice is left alone, because its purchase has such a chain already.

**Cost.** A keyed request with several choices makes one more round of reads. A retry of one that was delivered buys a replacement for a choice that has since been refunded.

**Tests.** gateway `a_keyed_retry_buys_an_overturned_choice_anew_and_takes_up_the_others` and `an_sdks_retry_buys_an_overturned_choice_anew_and_takes_up_the_others` failed without it.
