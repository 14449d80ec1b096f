"""Collects the figures of alternating rounds, and prints them beside those of nbdkit."""

import statistics
import sys
from collections import defaultdict

BASELINE = "nbdkit"


def rotate_systems(systems: list[str], round_index: int) -> list[str]:
    """Returns the order for one round, so that no system always runs first."""
    offset = round_index % len(systems)
    return systems[offset:] + systems[:offset]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


class Results:
    def __init__(self, systems: list[str]) -> None:
        self.systems = systems
        self.rows: dict[str, dict[str, list[float]]] = defaultdict(
            lambda: defaultdict(list)
        )

    def add_value(self, row: str, system: str, value: float) -> None:
        self.rows[row][system].append(value)
        print(f"{row}, {system}: {format_number(value)}", file=sys.stderr)

    def format_cell(self, row: str, system: str) -> str:
        values = self.rows[row][system]
        median = statistics.median(values)
        ratio = median / statistics.median(self.rows[row][BASELINE])
        text = f"{format_number(median)} ({format_number(min(values))}-{format_number(max(values))})"
        return text if system == BASELINE else f"{text}, {ratio:.2f} N"

    def print_table(self) -> None:
        print(f"Median (range) of the rounds. N is the median of {BASELINE}.\n")
        print("| |", " | ".join(self.systems), "|")
        print("|---" * (len(self.systems) + 1) + "|")
        for row in self.rows:
            cells = (self.format_cell(row, system) for system in self.systems)
            print(f"| {row} |", " | ".join(cells), "|")
