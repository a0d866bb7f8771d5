"""The runs of runs.toml, and making one."""

import json
import math
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .results import Result, judge

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
OUTPUTS = ROOT / "target/scoreboard"
MERIDIAN = "target/release/meridian"
CORES = len(os.sched_getaffinity(0))


class NoFiguresError(Exception):
    """A run ended without a verdict."""


@dataclass
class Run:
    """The top of runs.toml explains the fields."""

    name: str
    arguments: str
    tool: str = "bench"
    cores: int = 32
    limit_s: int = 150
    repeats: int = 1
    seed_of: str = ""
    quick: bool = False

    def slowdown(self, cores: int) -> int:
        return math.ceil(self.cores / cores)

    def words(self, cores: int) -> list[str]:
        """Its arguments on a machine of so many cores.

        >>> Run("r", "city --faults {plans}/p.toml", cores=128).words(32)
        ['city', '--faults', 'benchmarks/scoreboard/plans/p.toml', '--slow-time', '4']
        """
        words = self.arguments.format(plans=(HERE / "plans").relative_to(ROOT)).split()
        return words + ["--slow-time", str(self.slowdown(cores))] * (self.slowdown(cores) > 1)

    def measure(self, servers: Path, seed: int, label: str, bench_arguments: list[str]) -> Result:
        """Makes the run once with that program as its `servers`, and leaves its files under `label`. A failure is a result too."""
        words, limit_s = [*self.words(CORES), "--seed", str(seed)], self.limit_s * self.slowdown(CORES)
        more = ["--server-binary", str(servers), *bench_arguments]
        try:
            return (compare_with_colyseus if self.tool == "colyseus" else bench)(words, more, label, limit_s)
        except NoFiguresError as error:
            return Result(flaws=[f"no figures: {error}".replace("|", "/").replace(f"{ROOT}/", "")])


def load() -> dict[str, Run]:
    return {name: Run(name, **fields) for name, fields in tomllib.loads((HERE / "runs.toml").read_text()).items()}


def output_of(command: Sequence[str | Path], label: str, limit_s: int, cwd: Path = ROOT) -> str:
    """Runs a command, whatever its exit code. One that takes too long is ended, with its children."""
    log = OUTPUTS / f"{label}.log"
    with log.open("w") as file:
        child = subprocess.Popen(
            command, cwd=cwd, stdin=subprocess.DEVNULL, stdout=file, stderr=file, start_new_session=True
        )
    try:
        child.wait(limit_s)
    except subprocess.TimeoutExpired:
        stages = re.findall(r"^ *[\d.]+ s  ([a-z ]+)", log.read_text(errors="replace"), re.MULTILINE) or ["running"]
        raise NoFiguresError(f"it was still {stages[-1].strip()} after {limit_s} s") from None
    finally:
        # A bench's servers and workers are in other groups, and end by themselves when it does.
        if child.poll() is None:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()
            time.sleep(3)
    return log.read_text(errors="replace")


def scratch(parent: str) -> tempfile.TemporaryDirectory[str]:
    """A folder that is removed even if the bench that uses it is killed."""
    return tempfile.TemporaryDirectory(prefix="meridian-scoreboard-", dir=parent, ignore_cleanup_errors=True)


def scratch_in_memory() -> tempfile.TemporaryDirectory[str]:
    is_roomy = Path("/dev/shm").is_dir() and shutil.disk_usage("/dev/shm").free >= 16 << 30
    return scratch("/dev/shm" if is_roomy else tempfile.gettempdir())


def bench(recipe: list[str], bench_arguments: list[str], label: str, limit_s: int) -> Result:
    figures = OUTPUTS / f"{label}.json"
    figures.unlink(missing_ok=True)
    with scratch_in_memory() as history, scratch("/var/tmp") as data:
        files = [f"--json={figures}", f"--report={OUTPUTS / label}.html", f"--record={history}", f"--data={data}"]
        said = output_of([MERIDIAN, "bench", *recipe, *bench_arguments, *files], label, limit_s)
    if not figures.exists():
        errors = re.findall(r"^error: (.*)|panicked at (.*)", said, re.MULTILINE)
        raise NoFiguresError("".join(errors[-1])[:200] if errors else "the bench ended early")
    return judge(json.loads(figures.read_text()))


def compare_with_colyseus(recipe: list[str], bench_arguments: list[str], label: str, limit_s: int) -> Result:
    folder = ROOT / "benchmarks/colyseus"
    if not (folder / "node_modules").exists():
        output_of(["npm", "install", "--no-audit", "--no-fund"], "npm", limit_s, folder)
    with scratch_in_memory() as place:
        script, history = f"{place}/script", f"{place}/history"
        output_of([MERIDIAN, "script", "generate", *recipe, "--out", script], f"{label}-script", limit_s)
        node = ["npm", "exec", "--yes", "--package=node@22", "--", "node"]
        said = output_of([*node, "src/bench.js", script, history], f"{label}-theirs", limit_s, folder)
        if not (line := re.search(r"^\{.*server_cores.*\}$", said, re.MULTILINE)):
            raise NoFiguresError("Colyseus gave none")
        checked = output_of([MERIDIAN, "check", history], f"{label}-check", limit_s)
        result = bench(["--script", script, "--servers", "3"], bench_arguments, label, limit_s)
    theirs = json.loads(line[0])
    result.figures["cost"] = round(result.figures["cores"] / theirs["server_cores"], 4)
    if "No promise was broken" not in checked or theirs["bot_lateness_p99_ms"] > 20:
        result.remark = "Colyseus or its bots were late"
    return result
