"""Says where the project stands: makes the runs that measure its goals, and writes docs/testing/benchmarks.md.

    scripts/scoreboard --quick                a few runs, in under ten minutes on 32 quiet cores
    scripts/scoreboard                        every run, in about three hours
    scripts/scoreboard city kill              only these runs
    scripts/scoreboard city --against v1      the servers of this tree and of that commit in turn, three times each

Each run's output, figures and page are left in target/scoreboard. README.md, beside this file, has the rules.
"""

import argparse
import doctest
import math
import os
import random
import re
import signal
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

from . import goals, page, results, runs
from .goals import Goal, Verdict
from .results import Result
from .runs import CORES, HERE, MERIDIAN, OUTPUTS, ROOT, Run

PAIRS = 3
RUNS = runs.load()
SECTIONS = goals.load(RUNS)
THIS_TREE = ROOT / MERIDIAN


def goals_of(run: Run) -> list[Goal]:
    return [goal for section in SECTIONS.values() for goal in section if run.name in goal.runs]


def keys_of(run: Run) -> list[str]:
    """The figures by which a run is judged."""
    return list(dict.fromkeys([*(key for goal in goals_of(run) for key in goal.limited()), "cores", "age"]))


def git(*arguments: str) -> str:
    return subprocess.run(["git", *arguments], cwd=ROOT, capture_output=True, text=True, check=False).stdout.strip()


def build(tree: Path) -> None:
    subprocess.run(["cargo", "build", "--release", "--target-dir=target", "-p", "meridian-cli"], cwd=tree, check=True)


def servers_of(revision: str) -> Path:
    if not (commit := git("rev-parse", "--verify", "--short", f"{revision}^{{commit}}")):
        sys.exit(f"error: `{revision}` is no commit of this repository")
    tree = OUTPUTS / commit
    if not (tree / MERIDIAN).exists():
        tree.mkdir(exist_ok=True)
        subprocess.run(f"git archive {commit} | tar -x -C '{tree}'", shell=True, cwd=ROOT, check=True)
        build(tree)
    return tree / MERIDIAN


def conditions_of(servers: Path) -> str:
    version = subprocess.check_output([servers, "--version"], text=True).splitlines()[0]
    model = re.search(r"^model name\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    memory_gb = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 1e9
    machine = f"{CORES} cores of {model[1] if model else 'a processor'} with {memory_gb:.0f} GB"
    return f"{version} and the bots on {machine}, on {time.strftime('%Y-%m-%d')}"


def compare(chosen: list[Run], options: argparse.Namespace) -> bool:
    """Says whether this tree is worse than another commit in any of the runs."""
    other, is_any_worse = servers_of(options.against), False
    for run in chosen:
        old: list[Result] = []
        new: list[Result] = []
        for pair in range(PAIRS):
            seed = random.getrandbits(32)
            for found, label, servers in (old, "old", other), (new, "new", THIS_TREE):
                found.append(run.measure(servers, seed, f"{run.name}-{label}-{pair}", options.bench_arg))
                print(f"{run.name}, {label}, seed {seed}: {page.describe(found[-1:], keys_of(run))}", flush=True)
        if reasons := results.why_worse(["violations", *keys_of(run)], old, new):
            print(f"{run.name}: WORSE than {options.against} ({'; '.join(reasons)})")
        elif any(it.figures for it in old):
            print(f"{run.name}: no worse than {options.against}")
        else:
            print(f"{run.name}: {options.against} gave nothing to compare with")
        is_any_worse |= bool(reasons)
    return is_any_worse


def repeat(run: Run, servers: Path, bench_arguments: list[str], others: results.Results) -> list[Result]:
    conditions = " with ".join([conditions_of(servers), *(f"`{it}`" for it in bench_arguments)])
    repeats: list[Result] = []
    while len(repeats) < run.repeats and not any(it.flaws for it in repeats):
        seed = others[run.seed_of][-1].seed if run.seed_of in others else random.getrandbits(32)
        result = run.measure(servers, seed, run.name, bench_arguments)
        repeats.append(replace(result, seed=seed, conditions=conditions))
    return repeats


def score(chosen: list[Run], options: argparse.Namespace) -> bool:
    """Makes the runs, keeps their results, and says whether any of them missed a goal."""
    servers = options.server_binary.resolve() if options.server_binary else THIS_TREE
    kept, is_any_missed = results.load(options.results), False
    if options.from_log:
        kept |= results.from_lines(options.from_log.read_text().splitlines())
        results.save(options.results, kept)
    made: results.Results = {}
    deadline = time.monotonic() + (options.resume_for or math.inf)
    try:
        for run in chosen:
            earlier = kept.get(run.name, []) if options.resume_for else []
            if time.monotonic() > deadline or any(it.conditions.startswith(conditions_of(servers)) for it in earlier):
                continue
            began = time.monotonic()
            repeats = repeat(run, servers, options.bench_arg, kept)
            made[run.name] = kept[run.name] = repeats
            results.save(options.results, kept)
            took_s = time.monotonic() - began
            print(f"{run.name}, in {took_s:.0f} s: {page.describe(repeats, keys_of(run))}", flush=True)
            is_any_missed |= any(it.verdict(made) in (Verdict.MISSED, Verdict.STALLED) for it in goals_of(run))
    finally:
        old_page = options.page.read_text() if options.page.exists() else ""
        options.page.write_text(page.render(old_page, SECTIONS, kept))
        shown = {name: keys_of(RUNS[name]) + [key for it in goals_of(RUNS[name]) for key in it.shown] for name in made}
        sys.stdout.writelines(f"{line}\n" for line in results.to_lines(made, shown))
    return is_any_missed


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "scripts/scoreboard", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add, either = parser.add_argument, parser.add_mutually_exclusive_group().add_argument
    add("runs", nargs="*", metavar="RUN", help=", ".join(RUNS))
    add("--quick", action="store_true", help="make the runs that are marked as quick")
    either("--against", metavar="COMMIT", help="say which runs are worse than with that commit, and keep nothing")
    either("--server-binary", type=Path, metavar="FILE", help="the `meridian` that the servers run")
    add("--results", type=Path, metavar="FILE", default=HERE / "results.json", help="where the results are kept")
    add("--page", type=Path, metavar="FILE", default=ROOT / "docs/testing/benchmarks.md", help="the page to write")
    add("--bench-arg", action="append", default=[], metavar="ARG", help="one more argument for each bench")
    add("--resume-for", type=int, metavar="SECONDS", help="begin runs for so long, and skip those made here today")
    either("--from-log", type=Path, metavar="FILE", help="keep the results that another machine printed; run nothing")
    either("--page-only", action="store_true", help="write the page from the kept results, and run nothing")
    either("--self-test", action="store_true", help="test the scoreboard's own rules, and run nothing")
    options = parser.parse_args()
    if unknown := set(options.runs) - set(RUNS):
        parser.error(f"there is no run named {', '.join(unknown)}; --help lists them")
    if options.server_binary and not (options.server_binary.is_file() and os.access(options.server_binary, os.X_OK)):
        parser.error(f"{options.server_binary} is no program")
    if options.from_log and not options.from_log.is_file():
        parser.error(f"{options.from_log} is no file")
    return options


def main() -> bool:
    options = parse_options()
    if options.self_test:
        return sum(doctest.testmod(module).failed for module in (goals, page, results, runs)) > 0
    if options.page_only or options.from_log:
        return score([], options)
    names = options.runs + [run.name for run in RUNS.values() if run.quick and options.quick]
    OUTPUTS.mkdir(parents=True, exist_ok=True)
    build(ROOT)
    # So that the run under way is ended, and its folders are removed.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    return (compare if options.against else score)([RUNS[name] for name in dict.fromkeys(names or RUNS)], options)


sys.exit(int(main()))
