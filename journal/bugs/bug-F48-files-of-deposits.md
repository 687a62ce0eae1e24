# F48: a file of deposits is misread

Fixed.

**Found by** independent tests of `36a35853`.

**How it showed.** `KEY,2,500,invoice-17` under four columns issued 2. A column `Reference ID` was ignored, so a payment was issued again. `Mar-2027` was paid again as `Mar-27`, and `--reference 01` as `--reference 1`.

**Cause.** The reader had a list of what is bad, and took everything else.

**Fix.** It now has rules of what is allowed.

- A reference is a whole number of up to 15 digits, or has a word that is part of no date, time, amount or truth value.
- With no `reference` column, any other column that has data needs a name that is known to be harmless.
- Two cells that could be one number are refused if the first is the amount, or if joining them makes another sound row.
- A round is normalised as any reference.

To refuse a reference that an earlier release took would make its user respell it, and pay twice. So each doubtful row is first sent as a deposit that has already expired. The judge says whether it has the payment before it finds that one is late, so that issues nothing. A row that it has counts as repeated, and any other fails the file.

**Tests.** tollgate `a_reference_is_taken_only_if_no_spreadsheet_reads_a_value_in_it`, `a_row_that_is_bad_or_could_mean_two_things_is_named` and `a_doubtful_row_is_refused_unless_the_judge_has_it_already`.

**Cost.** Some sound files are refused, with the line and a remedy: an amount under 1,000 before a reference of three digits, a reference such as `2027-001`, or an unknown column with no reference beside it.

**What is left.** No spreadsheet was run. The names of months cover twelve or so languages, from memory. One in another language that is written in ASCII would pass.

**What I had wrong.** I meant to recognise a row with an unread column too, if its key had had that amount. But that is also how the key's next payment looks, which was half of the bug. It is refused, and the message says that the judge has such a row.
