# X5: the documents disagree with each other, and with the code

Open. A reading of all the documents found twenty-five such places. Those that belong to a fixed bug were changed with it, and the rest have not been gone through.

**Test.** tollgate `every_test_that_the_list_of_bugs_names_exists` is expected to fail. It shows one of them: [bugs](bugs.md) names tests that have gone.
