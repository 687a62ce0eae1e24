#!/usr/bin/env python3
"""The scenarios' own timing, and the checks of retries, with no market. For the timing, see journal/bugs/bug-T11-drain-lengthens-a-pause.md."""
import sys
import threading
import unittest
from types import SimpleNamespace
from unittest import mock

sys.dont_write_bytecode = True
import checks
from market import Market
from scenarios import Stage


class Hold(unittest.TestCase):
    def test_a_node_that_drains_lengthens_no_other_fault(self):
        for order in 1, -1:
            woken, seen = threading.Event(), []
            m = Market.__new__(Market)
            m.note = m.freeze = m.change_disk = mock.Mock()
            m.judges, m.ready = [], mock.Mock()
            m.send = lambda nodes, number: woken.set()
            m.terminate = lambda nodes: seen.append("drained" if woken.wait(30) else "the pause outlasted the drain")
            m.start = lambda nodes: seen.append("started")
            node, other = SimpleNamespace(name="node"), SimpleNamespace(name="other")
            stage = SimpleNamespace(m=m, note=m.note, gateways=[other], servers=[node, other], buy_some=mock.Mock(), recover=lambda: seen.append("recovered"))
            Stage.hold(stage, 0, *[m.paused([node]), m.down([node], "term")][::order])
            self.assertEqual(seen, ["drained", "started", "recovered"])
            m.ready.assert_called_once()
            stage.buy_some.assert_called_once()


SAMPLED, SEEDED, GREEDY = {"temperature": 1}, {"temperature": 1, "seed": 7}, {"temperature": 0}
KILL = {"kind": "fault", "what": "kill", "on": ["gateway"], "begun": 1, "lifted": 2}
RELAYED = {"gateway": "balancer", "tag": "1@0"}
HOP = {"kind": "hop", "tag": "1@0", "gateway": "gateway", "bytes": 0}


def attempt(outcome, *ids, **more):
    return {"kind": "attempt", "n": 1, "gateway": "gateway", "sent": 0, "back": 1, "outcome": outcome, "status": 200 if ids else None,
            "ids": list(ids), "receipt": None, "code": None, "arrived": None, **more}


def breaks(check, body, paid, *events, key=None, calls=1, claimed_at=1000):
    """Whether a purchase that has `paid` for these answers breaks the check. Every attempt ends at log time 1000."""
    events = [{"kind": "purchase", "n": 1, "key": key, "habit": "patient", "calls": calls, "body": {"max_tokens": 8, **body}},
              {"kind": "clock", "sent": 1, "back": 1, "now": 1000}, *events]
    for no, id in enumerate(paid):
        events += [{"kind": "claim", "id": id, "n": 1, "seed": 0, "salt": id, "server": "key"},
                   {"kind": "census", "id": id, "no": no, "pruned": False, "refunded": False, "claimed_at": claimed_at}]
    with mock.patch.multiple(checks.Record, tell=lambda *_: "", role=lambda *_: "server"):
        return bool(checks.run(events, [check])[check][1])


LOSSES = {
    "dropped by a proxy": [attempt("ok", "a", is_lost=True)],
    "cut in mid-stream": [attempt("broken", "a")],
    "left unread": [attempt("hung-up", arrived="unread")],
    "killed with its answer": [attempt("broken"), KILL],
    "read by a balancer": [attempt("hung-up", arrived="nothing", **RELAYED), {**HOP, "bytes": 9}],
    "killed behind a balancer": [attempt("broken", **RELAYED), HOP, KILL],
}


class PaysOnce(unittest.TestCase):
    def test_a_sampled_call_with_no_key_pays_once_more_for_a_response_that_went_out_and_was_lost(self):
        for name, loss in LOSSES.items():
            with self.subTest(name):
                self.assertFalse(breaks("pays-once", SAMPLED, "ab", *loss, attempt("ok", "b")))
                self.assertTrue(breaks("pays-once", SAMPLED, "abc", *loss, attempt("ok", "c")))

    def test_no_other_call_pays_again_for_such_a_response(self):
        for name, loss in LOSSES.items():
            for body, key in (SEEDED, None), (GREEDY, None), (SAMPLED, "key"):
                with self.subTest(name, body=body, key=key):
                    self.assertTrue(breaks("pays-once", body, "ab", *loss, attempt("ok", "b"), key=key))
                    self.assertFalse(breaks("pays-once", body, "a", *loss, attempt("ok", "a"), key=key))

    def test_a_sampled_call_pays_once_if_nothing_of_its_answer_can_have_gone_out(self):
        for name, failure in {
            "refused": [attempt("error", status=503), KILL],
            "closed before any byte": [attempt("hung-up", arrived="nothing")],
            "closed during a pause": [attempt("hung-up", arrived="nothing"), {**KILL, "what": "pause"}],
            "stopped cleanly": [attempt("broken"), {**KILL, "what": "term"}],
            "another gateway was killed": [attempt("broken"), {**KILL, "on": ["other"]}],
            "closed before a balancer got a byte": [attempt("hung-up", arrived="nothing", **RELAYED), HOP],
            "another gateway behind a balancer was killed": [attempt("broken", **RELAYED), HOP, {**KILL, "on": ["other"]}],
            "another answer went out": [attempt("broken", "c")],
        }.items():
            with self.subTest(name):
                self.assertTrue(breaks("pays-once", SAMPLED, "ab", *failure, attempt("ok", "b")))
        self.assertTrue(breaks("pays-once", SAMPLED, "ab", attempt("broken"), KILL, attempt("ok", "b"), claimed_at=5000), "killed before the claim")

    def test_like_calls_pay_once_each(self):
        calls = attempt("ok", "a"), attempt("ok", "b")
        self.assertFalse(breaks("pays-once", SAMPLED, "ab", *calls, calls=2))
        self.assertTrue(breaks("pays-once", SAMPLED, "abc", *calls, calls=2))


class SamplesUnshared(unittest.TestCase):
    def test_a_sample_that_has_gone_out_reaches_no_later_request(self):
        for first in attempt("ok", "a"), attempt("ok", "a", is_lost=True), attempt("hung-up", "a"), attempt("broken", "a"):
            self.assertTrue(breaks("samples-unshared", SAMPLED, "a", first, attempt("ok", "a")))
            self.assertTrue(breaks("samples-unshared", {}, "a", first, attempt("ok", "a")), "the default temperature samples")
            self.assertFalse(breaks("samples-unshared", SAMPLED, "ab", first, attempt("ok", "b")))

    def test_a_key_or_a_fixed_text_may_get_an_answer_again(self):
        for body, key in (SEEDED, None), (GREEDY, None), (SAMPLED, "key"):
            self.assertFalse(breaks("samples-unshared", body, "a", attempt("ok", "a"), attempt("ok", "a"), key=key))


class LogprobsKept(unittest.TestCase):
    def test_they_are_delivered_or_else_lost_for_a_cause(self):
        asked, had = {"logprobs": 2}, attempt("ok", "a", logprobs={"count": 1})
        lost = attempt("error", code="logprobs_lost", message="a", logprobs=None, sent=2, back=3)
        self.assertFalse(breaks("logprobs-kept", asked, "a", had, {**lost, "gateway": "other"}))
        self.assertFalse(breaks("logprobs-kept", asked, "a", lost, KILL))
        self.assertFalse(breaks("logprobs-kept", asked, "ab", had, {**lost, "message": "b"}, KILL, calls=2))
        self.assertTrue(breaks("logprobs-kept", asked, "a", {**had, "logprobs": None}))
        self.assertTrue(breaks("logprobs-kept", asked, "a", lost))
        self.assertTrue(breaks("logprobs-kept", asked, "a", had, lost, KILL))
        self.assertTrue(breaks("logprobs-kept", {}, "a", lost, KILL))


if __name__ == "__main__":
    unittest.main()
