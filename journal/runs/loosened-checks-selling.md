# Two loosened checks of selling

## Fresh orders (`f56de2df`)

That commit made every order of `Victim::fresh_order` a stream, in the gateway's `freeloading` tests. They are unstreamed again, and two of the three tests pass as they first stood.

The third, `a_fresh_order_gets_its_first_tokens_with_no_replica_up_but_only_so_many`, was wrong. It had a server with no judge send tokens to a key that it had never seen, on another user's advance.
No server can tell that key from one with no account, so the test required [N24](../bugs/bug-N24-cheating-that-costs-nothing.md). Two tests replace it, with the same limit of 512 tokens:

- A user who is its own sponsor gets its first tokens, streamed or not.
- A user who has paid that server before gets exactly one token of a stream, on another's advance.

`a_sponsor_cannot_lend_an_answer_to_a_key_with_no_account` allowed one token, and now allows none.

## A place for each user (`3f16e4a2`)

To let a busy user have a second request, that commit shared an eighth of the places, and took them from the users' own. Of 64 users 56 were served, and a gateway was sure of a place for 4,375 users and not 5,000.

The shared eighth now comes on top, and the test requires 64 again. Its other assertion was that places take exactly a quarter of the files, which with 64 users leaves nothing to share.
What that protected is the last quarter. So the port gives up as many connections as there are spare places, and the test requires that places and connections together leave a quarter.

**Cost.** A port has 480 connections for 512 at a limit of 1,024 files, and 12,320 for 12,832 at 20,000.
