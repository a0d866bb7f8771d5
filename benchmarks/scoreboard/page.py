"""Writes the goals and their results as Markdown."""

from .goals import Goal
from .results import WORDING, Result, Results

HEADING = "## The scoreboard\n"
OPENING = f"""{HEADING}
`scripts/scoreboard` writes the rest of this page, and [the guide](benchmarking.md#the-scoreboard) explains it.
A run is *clean* if it was valid and broke no promise. Each result is one run on a fresh seed, unless it says otherwise.
A goal such as "60% of the cores" is a share of the first release's figure, so that release misses it.
[runs.toml](../../benchmarks/scoreboard/runs.toml) has each run's command, and
[the results' files](../../benchmarks/scoreboard/results) have every figure and seed.
"""


def describe(repeats: list[Result], keys: list[str]) -> str:
    """How the last of a run's repeats went.

    >>> describe([Result({"pause": 2000, "cores": 2})], ["pause"])
    'clean; a pause of 2,000 ms'
    >>> describe([Result(), Result(flaws=["2 `stale`", "invalid"])], ["pause"])
    '1 of 2 runs clean, and the last: 2 `stale`, invalid'
    """
    last, clean = repeats[-1], sum(not it.flaws for it in repeats)
    count = f"{clean} of {len(repeats)} runs clean, and the last: " if len(repeats) > 1 else ""
    figures = [WORDING[key].format(last.figures[key]) for key in keys if key in last.figures]
    return count + "; ".join(filter(None, [", ".join(last.flaws) or "clean", *figures, last.remark]))


def cell(goal: Goal, results: Results, baseline: Results) -> str:
    lines = [goal.verdict(results, baseline).value]
    lines += [f"`{run}`: {describe(results[run], goal.limited() + goal.shown)}" for run in goal.runs if run in results]
    if len(lines) > 1 and (missing := [f"`{run}`" for run in goal.runs if run not in results]):
        lines.append(f"Not run: {', '.join(missing)}")
    return "<br>".join(lines)


def row(goal: Goal, baseline: Results, newest: Results) -> str:
    says = goal.says + (f". *Not measured: {goal.unmeasured}*" if goal.unmeasured else "")
    return f"| {says} | {cell(goal, baseline, baseline)} | {cell(goal, newest, baseline)} |"


def render(old_page: str, sections: dict[str, list[Goal]], baseline: Results, newest: Results) -> str:
    """What the old page has above the scoreboard's heading is written by hand, and stays."""
    lines = [(old_page.partition(HEADING)[0] if HEADING in old_page else "# Benchmarks\n\n") + OPENING]
    for title, results in ("The first release", baseline), ("The newest", newest):
        conditions = sorted({result.conditions for repeats in results.values() for result in repeats})
        lines.append(f"- **{title}**: {'; '.join(conditions) or 'not run yet'}.")
    for heading, goals in sections.items():
        lines += ["", f"### {heading}", "", "| goal | the first release | the newest |", "| --- | --- | --- |"]
        lines += [row(goal, baseline, newest) for goal in goals]
    return "\n".join(lines) + "\n"
