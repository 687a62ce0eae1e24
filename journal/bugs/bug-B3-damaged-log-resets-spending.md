# B3: a damaged log reset all spending

**Found** by an independent test of the gateway. With one bit of the header flipped, a limit of 100 paid 300 over two restarts.

**Cause.** A log that could not be opened was replaced by one in memory, with a warning.

**Fix.** The first fix refused to start, which leaves nothing to say why at `/readyz`, and needs a supervisor to recover. The gateway now starts, orders nothing, keeps the file, and opens it again every second. Opening runs SQLite's `quick_check`, and holds each total against its rows. A new file gets its name only when whole, so an empty one counts as damaged. SQLite has no checksums, so a flipped bit in a column that no total covers can still pass.

**Cost.** A start reads the whole file.

**Test.** `a_damaged_log_is_kept_and_nothing_is_ordered_until_it_is_mended` and `a_file_that_is_emptied_cut_or_altered_is_refused_and_so_is_a_later_format`.
