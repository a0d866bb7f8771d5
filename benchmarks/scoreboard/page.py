"""Writes the goals and their results as Markdown."""

from .goals import Goal, Verdict
from .results import WORDING, Result, Results

HEADING = "## The scoreboard\n"
OPENING = f"""{HEADING}
`scripts/scoreboard` writes the rest of this page, and [the guide](benchmarking.md#the-scoreboard) explains it.
A run is *clean* if it was valid and broke no promise. Each result is one run on a fresh seed, unless it says otherwise.
[Its folder](../../benchmarks/scoreboard) has each goal's runs, and their commands, figures and seeds.
"""


def describe(repeats: list[Result], keys: list[str]) -> str:
    """How the last of a run's repeats went.

    >>> describe([Result({"pause": 2000, "cores": 2})], ["pause"])
    'clean; a pause of 2,000 ms'
    >>> describe([Result(), Result(flaws=["2 `stale`", "invalid"])], ["pause"])
    '1 of 2 runs clean, and the last: 2 misses, invalid'
    """
    last, clean = repeats[-1], sum(not it.flaws for it in repeats)
    count = f"{clean} of {len(repeats)} runs clean, and the last: " if len(repeats) > 1 else ""
    figures = [WORDING[key].format(last.figures[key]) for key in keys if key in last.figures]
    return count + "; ".join(filter(None, [", ".join(add_up_deadlines(last.flaws)) or "clean", *figures, last.remark]))


def add_up_deadlines(flaws: list[str]) -> list[str]:
    """
    >>> add_up_deadlines(["2 `late`", "1,000 `stale`", "1 `lost`"])
    ['1,002 misses', '1 `lost`']
    """
    late = [it for it in flaws if it.endswith(("`late`", "`leaked`", "`stale`")) and it[0].isdigit()]
    count = sum(int(it.split()[0].replace(",", "")) for it in late)
    return [f"{count:,} miss{'es' * (count > 1)}"] * bool(late) + [it for it in flaws if it not in late]


def findings(goal: Goal, results: Results) -> list[str]:
    runs = [run for run in goal.runs if run in results]
    return [f"`{run}`: " * (len(goal.runs) > 1) + describe(results[run], goal.limited() + goal.shown) for run in runs]


def row(goal: Goal, results: Results) -> str:
    says = goal.says + (f". *Not measured: {goal.unmeasured}*" if goal.unmeasured else "")
    verdict = goal.verdict(results).value
    if missing := sum(run not in results for run in goal.runs):
        verdict += f" ({len(goal.runs) - missing} of {len(goal.runs)} runs made)"
    return f"| {says} | {verdict} | {'<br>'.join(findings(goal, results))} |"


def render(old_page: str, sections: dict[str, list[Goal]], results: Results) -> str:
    """What the old page has above the scoreboard's heading is written by hand, and stays."""
    lines = [(old_page.partition(HEADING)[0] if HEADING in old_page else "# Benchmarks\n\n") + OPENING]
    conditions = sorted({result.conditions for repeats in results.values() for result in repeats})
    lines.append(f"These are runs of {'; and of '.join(conditions)}." if conditions else "No run has been made.")
    for heading, goals in sections.items():
        rows = [row(goal, results) for goal in goals if findings(goal, results)]
        lines += ["", f"### {heading}"]
        if rows:
            lines += ["", "| goal | verdict | result |", "| --- | --- | --- |", *rows]
        if others := [f"- {goal.says}." for goal in goals if not findings(goal, results)]:
            lines += ["", f"{Verdict.UNMEASURED.value}:", "", *others]
    return "\n".join(lines) + "\n"
