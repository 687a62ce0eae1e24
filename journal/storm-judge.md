# The judge's side of the storm, on the game tree

Checks are timed only on request, a backup touches only the head of its dispute, and claims and moves pass each other in the pipeline.
