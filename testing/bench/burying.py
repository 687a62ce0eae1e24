#!/usr/bin/env python3
"""A model of watchers that cannot check everything: which policy finds the most lies?

All answers cost the same to check, memory is unlimited, and a catch is known to every watcher at
once. journal/decisions/watching.md has the results. It needs only Python, and prints the same every time.
"""

import heapq
import itertools
import random
from collections import Counter, defaultdict, namedtuple

WINDOW, CHECKS, SEEDS = 20, 100, 20  # Seconds; for each watcher each second; runs of each case.
HONEST = 40  # Servers, which sell one answer a second each.

Answer = namedtuple("Answer", "number at server is_lie")


class Watcher:
    """Keeps every answer in several heaps. A policy says which to take from."""

    def __init__(self, rng, suspects):
        self.rng, self.suspects = rng, suspects
        self.heaps, self.done, self.turns = defaultdict(list), set(), Counter()
        self.last_served, self.clock, self.now, self.is_behind = {}, itertools.count(), 0, False

    def put(self, answer):
        lot = self.rng.random()
        for heap, rank in ("oldest", answer.number), ("anyone", lot), (answer.server, lot):
            heapq.heappush(self.heaps[heap], (rank, answer))

    def first(self, name):
        heap = self.heaps[name]
        while heap and (heap[0][1] in self.done or heap[0][1].at + WINDOW <= self.now):
            heapq.heappop(heap)
        return heap[0][1] if heap else None

    def in_turn(self, servers):
        for server in sorted(servers, key=lambda it: (self.last_served.get(it, -1), it)):
            if answer := self.first(server):
                self.last_served[server] = next(self.clock)
                return answer

    def oldest(self):
        return self.first("oldest")

    def by_lot(self):
        return self.first("anyone")

    def by_server(self):
        return self.in_turn([name for name in self.heaps if isinstance(name, int) and self.heaps[name]])

    def suspects_then_servers(self):
        return self.in_turn(self.suspects) or self.by_server()

    def suspects_then_lot(self):
        return self.in_turn(self.suspects) or self.by_lot()

    def halves(self):
        return self.when_behind([self.by_lot, lambda: self.in_turn(self.suspects)])

    def thirds(self):
        return self.when_behind([self.oldest, self.by_lot, lambda: self.in_turn(self.suspects)])

    def when_behind(self, kinds):
        oldest = self.oldest()
        lag = self.now - oldest.at if oldest else 0
        self.is_behind = lag > WINDOW / (8 if self.is_behind else 4)
        while self.is_behind:
            self.turns["kind"] += 1
            if answer := kinds[self.turns["kind"] % len(kinds)]():
                return answer
        return oldest


# Each attack says what is sold in a second, as (server, right answers, lies). Server 100 and up cheat.
def under_others(second):
    """As in testing/workloads/surge-faults.json: everyone surges, and one server lies from the start."""
    return [(server, 12 * (second >= 4), 0) for server in range(HONEST)] + [(100, 12, 2)]


def own_flood(second):
    return [(100, 1000, 1 * (second >= 10))]


def many_keys(second):
    """One lie for each key, among its right answers."""
    return [(100 + key, 25, 1 * (second == 10 + key % 30)) for key in range(40)]


def burst(second):
    """One burst, with the lies at its end."""
    return [(100, 10_000, 30)] if second == 10 else []


def idle_keys(second):
    """Many keys that never lie use up the turns. One floods and lies."""
    return [(101 + key, 2, 0) for key in range(200)] + [(100, 600, 1 * (second >= 10))]


def decoy(second):
    """One key gets caught on purpose and floods. Another lies."""
    return [(100, 1000 * (second >= 2), 1 * (second == 0)), (101, 100, 1 * (second >= 10))]


def late(second):
    """No attack: the watcher comes back when most of a window has passed."""
    return [(100 + second, 0, 5)]


def run(policy, attack, watchers, seed):
    rng, suspects, numbers = random.Random(seed), set(), itertools.count()
    team = [Watcher(rng, suspects) for _ in range(watchers)]
    lies, found = set(), set()
    for second in range(40 + WINDOW):
        sales = [(server, 1, 0) for server in range(HONEST)] + attack(second) if second < 40 else []
        sold = [(server, at >= right) for server, right, wrong in sales for at in range(right + wrong)]
        sold.sort(key=lambda sale: (sale[1], rng.random()))  # A cheater sends its lies last.
        sold = [Answer(next(numbers), second, *sale) for sale in sold]
        lies.update(it for it in sold if it.is_lie and not (attack is decoy and it.server == 100))
        for watcher in team:
            watcher.now = second
            for answer in sold:
                watcher.put(answer)
            for _ in range(0 if attack is late and second < WINDOW - 1 else CHECKS):
                if answer := policy(watcher):
                    watcher.done.add(answer)
                    if answer.is_lie:
                        found.add(answer)
                        suspects.add(answer.server)
    return len(found & lies) / len(lies)


def main():
    attacks = [under_others, own_flood, many_keys, burst, idle_keys, decoy, late]
    policies = "oldest by_server suspects_then_servers by_lot suspects_then_lot halves thirds".split()
    print("Percent of lies found, by one watcher; by five\n")
    print("| Policy | " + " | ".join(attack.__name__ for attack in attacks) + " |")
    print("|---" * (1 + len(attacks)) + "|")
    for name in policies:
        def percent(attack, watchers):
            runs = (run(getattr(Watcher, name), attack, watchers, seed) for seed in range(SEEDS))
            return f"{100 * sum(runs) / SEEDS:.0f}"
        cells = (f"{percent(attack, 1)}; {percent(attack, 5)}" for attack in attacks)
        print(f"| {name} | " + " | ".join(cells) + " |", flush=True)


if __name__ == "__main__":
    main()
