"""Where a dissection cuts an interval, written from docs/reference/protocol.md."""

import itertools

# The node, or None between nodes; the start; the end.
Interval = list


class Bisection:
    """That of one model's graph, on an answer of so many positions."""

    def __init__(self, graph: dict, arity: int, positions: int) -> None:
        self.nodes = [node for stage in graph["stages"] for node in stage["nodes"] * stage["repeat"]]
        most_steps = max(node["base"] + node["per_position"] * (positions - 1) for node in self.nodes)
        self.sizes = {"P": positions, "N": len(self.nodes), "S": most_steps}
        self.arities = dict.fromkeys(self.sizes, arity)
        if arity > 120:
            choices = [
                {stage: segments_for(size, arity) if stage in wide else 64 for stage, size in self.sizes.items()}
                for wide in ("", "P", "S", "N", "PS", "PN", "NS", "PNS")
            ]
            self.arities = min(choices, key=lambda arities: self.rounds_with(arities) // 2)

    def whole(self) -> Interval:
        return [None, 0, self.sizes["P"] * len(self.nodes)]

    def rounds_with(self, arities: dict[str, int]) -> int:
        return sum(rounds_for(size, arities[stage]) for stage, size in self.sizes.items())

    def most_moves(self) -> int:
        """One for each round, and the pick of the last step."""
        return self.rounds_with(self.arities) + 1

    def segments(self, interval: Interval) -> list[Interval]:
        """Where each pick leads. A single step has none."""
        node, start, end = interval
        unit = len(self.nodes) if node is None and end - start > len(self.nodes) else 1
        units = (end - start) // unit
        if units == 1:
            return []
        count = segments_for(units, self.arities["S" if node is not None else "P" if unit > 1 else "N"])
        cuts = [start + unit * (units * i // count) for i in range(count + 1)]
        return [self.steps_of(a) if node is None and b - a == 1 else [node, a, b] for a, b in itertools.pairwise(cuts)]

    def steps_of(self, index: int) -> Interval:
        position, place = divmod(index, len(self.nodes))
        return [index, 0, self.nodes[place]["base"] + self.nodes[place]["per_position"] * position]

    def round_of(self, interval: Interval) -> int:
        """How many picks lead to `interval`."""
        at = self.whole()
        picks = 0
        while at != interval:
            at = next(segment for segment in self.segments(at) if contains(segment, interval))
            picks += 1
        return picks


def rounds_for(units: int, arity: int) -> int:
    return next(rounds for rounds in itertools.count() if arity**rounds >= units)


def segments_for(units: int, arity: int) -> int:
    return next(k for k in itertools.count(1) if k ** rounds_for(units, arity) >= units)


def contains(outer: Interval, inner: Interval) -> bool:
    if outer[0] is None and inner[0] is not None:
        return outer[1] <= inner[0] < outer[2]
    return outer[0] == inner[0] and outer[1] <= inner[1] and inner[2] <= outer[2]
