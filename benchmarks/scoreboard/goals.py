"""The goals of goals.toml, and whether some results meet them."""

import math
import tomllib
from dataclasses import dataclass, field
from enum import Enum

from .results import WORDING, Result, Results
from .runs import HERE, Run


class Verdict(Enum):
    """From worst to best. A goal gets the worst of its runs'."""

    MISSED = "🔴 **missed**"
    STALLED = "🟡 **not shown on this machine**"
    UNMEASURED = "⚪ **not measured**"
    PARTLY = "⚪ **not measured in full**"
    MET = "🟢 **met**"


@dataclass
class Goal:
    """The top of goals.toml explains the fields."""

    says: str
    runs: list[str] = field(default_factory=list)
    at_most: dict[str, float] = field(default_factory=dict)
    shares: dict[str, float] = field(default_factory=dict)
    compared_with: str = ""
    # More figures for the page.
    shown: list[str] = field(default_factory=list)
    unmeasured: str = ""

    def limited(self) -> list[str]:
        return [*self.at_most, *self.shares]

    def verdict(self, results: Results) -> Verdict:
        """
        >>> def verdict(*repeats, runs=("a",), unmeasured="", others={"b": [Result({"cores": 10})]}):
        ...     goal = Goal("", list(runs), {"pause": 600}, {"cores": 0.6}, "b", unmeasured=unmeasured)
        ...     return goal.verdict({"a": list(repeats), **others}).name
        >>> good = {"pause": 600, "cores": 6}
        >>> verdict(Result(good)), verdict(Result(good | {"pause": 601})), verdict(Result(good | {"cores": 6.1}))
        ('MET', 'MISSED', 'MISSED')
        >>> verdict(Result(good), Result(good, ["1 late"])), verdict(Result(good, ["1 late"], is_excusable=True))
        ('MISSED', 'STALLED')
        >>> verdict(), verdict(Result({"cores": 6})), verdict(Result(flaws=["no figures"]), unmeasured="some")
        ('UNMEASURED', 'MISSED', 'MISSED')
        >>> {verdict(Result(good), **gap) for gap in ({"runs": "ac"}, {"unmeasured": "some"}, {"others": {}})}
        {'PARTLY'}
        """
        other = results.get(self.compared_with)
        verdicts = {self.verdict_on(it, other) for run in self.runs for it in results.get(run, [])}
        if not verdicts:
            return Verdict.UNMEASURED
        if self.unmeasured or not all(results.get(run) for run in self.runs):
            verdicts.add(Verdict.PARTLY)
        return next(verdict for verdict in Verdict if verdict in verdicts)

    def verdict_on(self, result: Result, other: list[Result] | None) -> Verdict:
        before = other[-1].figures if other else {}
        limits = self.at_most | {key: share * before[key] for key, share in self.shares.items() if key in before}
        if any(result.figures.get(key, math.inf) > most for key, most in limits.items()):
            return Verdict.MISSED
        if result.flaws:
            return Verdict.STALLED if result.is_excusable else Verdict.MISSED
        return Verdict.MET if self.shares.keys() <= before.keys() else Verdict.PARTLY


def load(runs: dict[str, Run]) -> dict[str, list[Goal]]:
    """The goals, by their headings.

    >>> from . import runs
    >>> {run for goals in load(runs.load()).values() for goal in goals for run in goal.runs} ^ set(runs.load())
    set()
    """
    tables = tomllib.loads((HERE / "goals.toml").read_text())
    sections = {heading: [Goal(**fields) for fields in goals] for heading, goals in tables.items()}
    for goal in (goal for goals in sections.values() for goal in goals):
        if unknown := (set(goal.runs) - set(runs)) | ({*goal.limited(), *goal.shown} - set(WORDING)):
            raise ValueError(f"the goal `{goal.says}` names what is no run and no figure: {', '.join(unknown)}")
    return sections
