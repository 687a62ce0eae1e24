# X6: the present kernels have never run on a GPU

Open. They last ran on an H200 at `8170d3f`, and have changed twice since. No GPU could be had on 5 January 2027.
No fuzzing is recorded since mirrors, steering and the new tokenizers either.

**Test.** cuda `the_kernels_are_those_that_last_passed_on_a_real_gpu` is expected to fail, until `bench/gpu.sh` has passed and the kernels' digest is noted there.
