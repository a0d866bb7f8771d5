"""What one run found, and the files that keep such results."""

import json
import math
import statistics
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any

TOLERANCE = 1.05

# How each figure is worded. Less is better in all that a goal can limit.
WORDING = {
    "violations": "{:,.0f} violations",
    "cores": "{:.1f} cores",
    "bot_cores": "{:.1f} cores of bots",
    "memory_growth": "{:.2f} times the memory",
    "age": "state age {:,.0f} ms at p99.9",
    "sight": "sight lag {:,.0f} ms at p99.9",
    "login": "the slowest login {:,.0f} ms",
    "bytes": "{:.1f} bytes an update",
    "moves": "{:,.0f} moves a second",
    "helpers": "{:,.0f} helpers",
    "pause": "a pause of {:,.0f} ms",
    "recovery": "normal after {:,.0f} ms",
    "near_pause": "near objects paused for {:,.0f} ms",
    "slowdown": "time slowed {:.0f} times",
    "cost": "{:.0%} of Colyseus's CPU",
}


@dataclass
class Result:
    figures: dict[str, float] = field(default_factory=dict)
    # Why it isn't clean, if it isn't.
    flaws: list[str] = field(default_factory=list)
    # Whether its only flaws are a few misses, and the machine stalled for longer than each was overdue.
    is_excusable: bool = False
    remark: str = ""
    seed: int = 0
    # Which servers ran, when, and on what machine.
    conditions: str = ""


# For each run, by its name: its repeats, in order.
Results = dict[str, list[Result]]


def load(path: Path) -> Results:
    stored = json.loads(path.read_text()) if path.exists() else {}
    return {name: [Result(**fields) for fields in repeats] for name, repeats in stored.items()}


def save(path: Path, results: Results) -> None:
    """Writes a line for each run, so that a diff shows which were run again."""
    lines = [f'"{name}": {json.dumps([asdict(it) for it in results[name]])}' for name in sorted(results)]
    path.write_text("{\n" + ",\n".join(lines) + "\n}\n")


def to_lines(results: Results, keys: dict[str, list[str]]) -> list[str]:
    """A short form for a log, with only each run's `keys`.

    >>> runs = {"a": [Result({"cores": 2.5}, ["1 late"], seed=7, conditions="here"), Result(conditions="here")]}
    >>> from_lines(["other output", *to_lines(runs, {"a": ["cores"]})]) == runs
    True
    """
    lines, conditions = [], None
    for name, it in ((name, it) for name, repeats in results.items() for it in repeats):
        if it.conditions != conditions:
            lines.append(f"CONDITIONS {(conditions := it.conditions)}")
        figures = {key: figure for key, figure in it.figures.items() if key in keys[name]}
        fields = [name, figures, it.flaws, it.is_excusable, it.remark, it.seed]
        lines.append("RESULT " + json.dumps(fields, separators=(",", ":")))
    return lines


def from_lines(lines: list[str]) -> Results:
    results: Results = {}
    conditions = ""
    for kind, _, rest in (line.strip().partition(" ") for line in lines):
        if kind == "CONDITIONS":
            conditions = rest
        elif kind == "RESULT":
            name, *fields = json.loads(rest)
            results.setdefault(name, []).append(replace(Result(*fields), conditions=conditions))
    return results


def judge(bench: dict[str, Any]) -> Result:
    """The result that the JSON of `meridian bench` stands for."""
    violations = bench["violations"]
    others = ["sessions ended unasked"] * bool(bench["broken_sessions"]) + ["invalid"] * (not bench["valid"])
    if (calls := bench.get("calls")) and calls["wrong_replies"] + calls["unanswered"]:
        others.append("calls got a wrong reply, or no outcome")
    is_excusable = (
        not others
        and 0 < sum(violations.values()) == sum(violations[promise] for promise in ("late", "leaked", "stale"))
        and max(bench["missed_share"].values()) < 1e-4
        and all(miss["overdue_ms"] <= miss["machine_stall_ms"] for miss in bench["misses"])
    )
    figures = {key: float(f"{figure:.5g}") for key, figure in figures_of(bench).items() if figure is not None}
    broken = [f"{count:,} `{promise}`" for promise, count in violations.items() if count]
    return Result(figures, broken + others, is_excusable)


def figures_of(bench: dict[str, Any]) -> dict[str, float | None]:
    costs = bench["fault_costs"]
    return {
        "violations": sum(bench["violations"].values()),
        "cores": bench["server_cores"],
        "bot_cores": bench["bot_cores"],
        "memory_growth": costs and costs["peak_rss_mb"] / costs["usual_rss_mb"],
        "age": bench["state_age_ms"]["p999"],
        "sight": bench["sight_lag_ms"]["p999"],
        "login": bench["login_ms"]["max"],
        "bytes": bench["bytes_per_update"],
        "moves": bench["moves_per_s"],
        "helpers": bench["helpers_added"],
        "pause": bench["longest_pause_ms"],
        "recovery": bench["recovery_ms"],
        "near_pause": bench["nearest_pause_ms"],
        "slowdown": bench["slow_time"],
    }


def why_worse(keys: list[str], old: list[Result], new: list[Result]) -> list[str]:
    """In what the `new` results are worse than the `old`, which ran in turn with them on the same seeds.

    >>> runs = lambda *cores, flaws=(): [Result({"cores": it}, list(flaws)) for it in cores]
    >>> why_worse(["cores"], runs(10, 10, 10), runs(10.1, 10.6, 12))
    ['cores: 10 to 10.6']
    >>> [why_worse(["cores"], runs(10, 10, 10), new) for new in (runs(10.1, 10.4, 12), runs(9.9, 12, 12))]
    [[], []]
    >>> why_worse(["cores"], runs(10, 10, 10), runs(9, 9) + runs(9, flaws=["1 late"]))
    ['it was clean, and no longer is']
    >>> why_worse([], runs(9, 9) + runs(9, flaws=["1 late"]), runs(9, 9, 9, flaws=["1 late"]))
    []
    >>> why_worse(["cores"], runs(9, 9, 9, flaws=["1 late"]), [Result(flaws=["no figures"])] * 3)
    ['cores: 9 to inf']
    """
    reasons = []
    if not any(it.flaws for it in old) and any(it.flaws for it in new):
        reasons.append("it was clean, and no longer is")
    for key in keys:
        before, after = ([it.figures.get(key, math.inf) for it in results] for results in (old, new))
        was, now = statistics.median(before), statistics.median(after)
        if all(ours > theirs for theirs, ours in zip(before, after, strict=True)) and now > TOLERANCE * was:
            reasons.append(f"{key}: {was:.4g} to {now:.4g}")
    return reasons
