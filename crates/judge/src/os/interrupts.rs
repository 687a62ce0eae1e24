//! Where the kernel finishes the work of interrupts, such as every disk write on the machine.
//!
//! It does that on whichever thread it finds running, and most kernels bill that thread.

use std::fs;
use std::ops::Range;
use std::sync::LazyLock;

/// What interrupts have put off is done by the first since Linux 6.9, and by the second before. The
/// third is the way back from one, on which the thread may lose its processor to another.
const NAMES: [&str; 3] = ["handle_softirqs", "__do_softirq", "irqentry_exit"];

/// Empty if the kernel keeps its addresses to itself. Interrupts then count against us.
static CODE: LazyLock<Vec<Range<u64>>> =
    LazyLock::new(|| find(&fs::read_to_string("/proc/kallsyms").unwrap_or_default()));

/// The addresses of those functions. The first call takes some tens of milliseconds.
pub fn code() -> &'static [Range<u64>] {
    &CODE
}

/// Symbols are listed in order of address, so each ends where the next begins.
fn find(symbols: &str) -> Vec<Range<u64>> {
    let symbols = symbols.lines().filter_map(|line| {
        let mut fields = line.split(' ');
        Some((u64::from_str_radix(fields.next()?, 16).ok()?, fields.nth(1)?))
    });
    let with_next = symbols.clone().zip(symbols.skip(1));
    let named = with_next.filter(|((_, name), _)| NAMES.contains(name));
    named.map(|((start, _), (end, _))| start..end).filter(|code| !code.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_function_itself_is_found_and_nothing_if_addresses_are_hidden() {
        let shown = "10 t __pfx_handle_softirqs\n20 t handle_softirqs\n90 T irq_enter\n";
        assert_eq!(find(shown), [Range { start: 0x20, end: 0x90 }]);
        assert_eq!(find("00 t handle_softirqs\n00 T irq_enter\n"), []);
    }
}
