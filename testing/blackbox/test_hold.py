#!/usr/bin/env python3
"""The scenarios' own timing, with no market. See journal/bug-T11-drain-lengthens-a-pause.md."""
import sys
import threading
import unittest
from types import SimpleNamespace
from unittest import mock

sys.dont_write_bytecode = True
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


if __name__ == "__main__":
    unittest.main()
