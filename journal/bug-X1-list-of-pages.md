# X1: a check passes 1 ms among very many challengers

Open. No fix has been tried.

**How it showed.** By the work meter, a check passes 1 ms with 54,140 challengers who scatter on one answer, or 12,024 at arity 2. No verdict changes.

**Cause.** Each check pays for its dispute's whole list of pages (`paging::shelf`, `paging::roll`).

**To try.** A second level of pages, with a bound on deadlines at each level. To refuse challengers past some number would let accomplices shut a watcher out.

**Tests.** Both in rules' `scatterers.rs` are expected to fail.
