"""Where a dissection cuts an interval, written from docs/protocol.md."""

import itertools

# The node, or None between nodes; the start; the end.
Interval = list


class Bisection:
    """That of one model's graph."""

    def __init__(self, graph: dict, arity: int) -> None:
        self.nodes = [node for stage in graph["stages"] for node in stage["nodes"] * stage["repeat"]]
        self.arity = arity

    def whole(self, positions: int) -> Interval:
        return [None, 0, positions * len(self.nodes)]

    def rounds_for(self, units: int) -> int:
        return next(rounds for rounds in itertools.count() if self.arity**rounds >= units)

    def most_moves(self, positions: int) -> int:
        """One for each round, and the pick of the last step."""
        most_steps = max(node["base"] + node["per_position"] * positions for node in self.nodes)
        return sum(self.rounds_for(units) for units in (positions, len(self.nodes), most_steps)) + 1

    def segments(self, interval: Interval) -> list[Interval]:
        """Where each pick leads. A single step has none."""
        node, start, end = interval
        unit = len(self.nodes) if node is None and end - start > len(self.nodes) else 1
        units = (end - start) // unit
        if units == 1:
            return []
        count = next(k for k in itertools.count(1) if k ** self.rounds_for(units) >= units)
        cuts = [start + unit * (units * i // count) for i in range(count + 1)]
        return [self.steps_of(a) if node is None and b - a == 1 else [node, a, b] for a, b in itertools.pairwise(cuts)]

    def steps_of(self, index: int) -> Interval:
        position, place = divmod(index, len(self.nodes))
        return [index, 0, self.nodes[place]["base"] + self.nodes[place]["per_position"] * position]

    def round_of(self, interval: Interval, positions: int) -> int:
        """How many picks lead to `interval`."""
        at = self.whole(positions)
        picks = 0
        while at != interval:
            at = next(segment for segment in self.segments(at) if contains(segment, interval))
            picks += 1
        return picks


def contains(outer: Interval, inner: Interval) -> bool:
    if outer[0] is None and inner[0] is not None:
        return outer[1] <= inner[0] < outer[2]
    return outer[0] == inner[0] and outer[1] <= inner[1] and inner[2] <= outer[2]
