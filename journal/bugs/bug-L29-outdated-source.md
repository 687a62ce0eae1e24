# L29: the source of a restore was whole again after another disk had stood in for it

Fixed.

**Found by** a tester of the fixes for X33 and X35, on real processes. It is older than those, but X35's fix opened a second way into it.

**How it showed.** The source of a restore or a salvage died before three disks were whole. Another disk stood in for it, and the judge went on. Later that disk and two more were lost, with writes that only they held.
The old directory was brought back, and could not reach one survivor. The judge went on in the same epoch, 19 to 60 confirmed writes short for each key, and asked for no salvage.

**Cause.** A disk counts as blank once it hears that another has stood in for it ([L3](bug-L3-advice-that-loses-data.md)). That rule named whole disks only. A source counts as whole too, and stays one until its own roll call sees three whole disks.

**Fix.** A source that has taken its epoch counts as blank in the same way.

**Test.** judge `nor_is_the_source_of_a_restore` fails without it. It has the stand-in come with a `replace`, and without one.

**Cost.** A disk from before the restore that comes back just after the source has taken its epoch can make that count as blank. A tester saw the judge then ask for a salvage, which kept the whole backup. No format changes.

## The attack on the fix

A tester lost confirmed writes in one more way, with no cut. The source went down before it had seen three whole disks, and another replica's directory was moved aside and stood in for.
After three more losses both came back. That directory was rightly blank, but the source still excused it, so it counted as the third witness.

**Fix.** A source that hears of a new stand-in stops excusing that replica's old disk. **Test:** `nor_does_a_source_excuse_a_disk_that_another_has_stood_in_for` fails without it.
