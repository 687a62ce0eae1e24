# Sums of signatures in lanes

Current.

## Wrong guesses

- **That `lto = "off"` only saves time in a build.** It also stops inlining between the units of one crate. The lanes then take 35 µs a signature in place of 7, since each `zip` becomes a call. `lto = false` keeps that inlining.
