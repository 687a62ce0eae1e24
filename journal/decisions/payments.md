# Deposits, transfers and editions

Current.

## The problem

A trial of the manual found that no market could be run for money. Funding 30,000 keys took 30,000 commands and nine minutes, with the key that can do everything. Nothing moved credits between keys. No command said what was for sale, and no chat template could ever be mended.

## Making an increment safe to repeat

| Option | Why not |
|---|---|
| Running totals, as `--total` has | A webhook knows one payment, and not the sum of all. Two at once would absorb each other |
| `Raise`, which remembers an account's last 64 | It makes one process's retries safe. A command that is run again reads the new total, and pays again |
| The last N references in the account | A repeat after N others pays twice, silently |
| **A row for each reference, for good** | Chosen. It is 18 bytes of key and 12 of value, in the table that already has a filter for absent keys |

Deposits share one set of references. A set for each issuer would pay twice if a webhook were repeated after its key had been replaced, and a set for each receiver if the buyer had changed its key meanwhile. The cost is that a rogue issuer can use up another's references, which is refused loudly.

A reference drops a number's leading zeros, and a file's `1.2E+17` is refused. Otherwise a file that was mended in a spreadsheet and run again would pay twice. An independent test of 240 ways to save a file found four more: `1001.0`, dates, curly quotes and decomposed accents. The first now reads as `1001`, and a file with any of the others is refused.

## Speed

`operator issue --csv` funded 30,000 new keys of a local market in 1.6 s, and again in 1.9 and 1.5 s; a repeat that issued nothing took 1.5 s. That was the optimised development build, on a 32-core machine at a load of 150, so a quiet one is no slower. The command itself took 0.9 s of processor time. It was not profiled, since the goal was 10 s.

## What a transfer must not do

- **Open an account.** Servers lend each account some tokens ([B126](../bugs/bug-B126-free-tokens.md)). With free accounts one balance could take that loan without end. Between existing accounts, a transfer is no cheaper an escape than `stake`, which is free already.
- **Carry off a fine.** The first draft moved any balance. But a late contradiction is fined out of free stake and balance, so a cheater could unstake and transfer the moment that its answer was final. An account now keeps the sum of those fines, with locked stake counted, so that a working seller is not held up. For one retention after an upgrade that sum is too low: earlier answers are not added to it, but are taken from it.
- **Fill the disks.** It is free, and its row stays. A fee of a credit would make every amount odd and deter nobody, so each account has a pace instead.

## Mending a template

The root names a model in every order, so two manifests cannot share one. Replacing the tokenizer in place stops every gateway that has the old files at its next start. So a model may have several **editions**: a name, a tokenizer and a source. Only gateways tell them apart. Replacing is there too, behind `--replace`.

The source is beside the manifest and not in it, so no stored manifest changes. A party follows a source only if it is built in or on the hub, and checks the root or the tokenizer as before. It never opens a path on the operator's word.

## Retiring

Refusing claims at once would leave every run under way unpaid. Offers go at once, and claims ten minutes later.

## Two faults that a review found

- **A refused payment stayed valid for ever.** A refusal writes no row, so a copy was taken once the balance covered it, and a sender who had paid again under another reference paid twice. Readers of the log cannot send a copy, since the log lacks the batch's secret, but a replica that received it can. A payment now expires, in log time and with its [history](closed-histories.md). At first that took 30 s, which left the fault for as long. Now it takes 2 s, and the command reports a refusal only once that is over and the judge still lacks the payment. One that arrives late is signed again for twice as long. A serial number for each sender would stop the copy only once the sender had paid again. Letting a refusal use up the reference would close it wholly, but then a refusal would change the state, and anyone could fill the disks with them.
- **The held prices counted as cover for the fine,** though they go to the buyers first. So a seller could cut each fine by one price. They are now part of the liability.

## What is open

- Locked collateral counts as cover for a fine, though it may then be lost in games.
- An answer does not say which edition was bought, so `tollgate answer` decodes it by the tokenizer of the model's own name.
- The explorer shows neither editions nor transfers.
