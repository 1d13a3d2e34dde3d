"""Each client's README, followed in an empty folder with the package that a user would get."""

import os
import re
import subprocess

import pytest
from clusters import cluster_of
from programs import JAVA_HOME, PACKAGES, ROOT

TYPESCRIPT = ROOT / "clients/typescript/node_modules"
TSC = (
    f"{TYPESCRIPT}/.bin/tsc --strict --module nodenext --types node --typeRoots {TYPESCRIPT}/@types"
)

#: The program's fence and file, and what a reader does before and after the README's shell.
PROJECTS = {
    "go": ("go", "main.go", "go mod init example", "go run -buildvcs=false ."),
    "java": ("java", "Main.java", "", ""),
    "typescript": ("ts", "main.mts", "echo {} >package.json", f"{TSC} main.mts && node main.mjs"),
}


@pytest.mark.parametrize("language", PROJECTS)
def test_the_readme_runs(language, tmp_path):
    fence, file, before, after = PROJECTS[language]
    readme = (ROOT / "clients" / language / "README.md").read_text()
    blocks = dict(re.findall(r"```(\w+)\n(.*?)```", readme, re.DOTALL))
    assert set(blocks) == {fence, "sh"}
    (project := tmp_path / "project").mkdir()
    (project / file).write_text(blocks[fence])
    shell = blocks["sh"].replace("$TESSEL_REPO/target/clients", str(PACKAGES))
    with cluster_of(1, tmp_path / "data") as cluster:
        settings = {"TESSEL_ADDRESS": cluster.address, "CGO_ENABLED": "0"}
        settings["PATH"] = f"{JAVA_HOME}/bin:{os.environ['PATH']}"
        script = ["sh", "-ec", "\n".join([before, shell, after])]
        output = subprocess.check_output(script, cwd=project, env=os.environ | settings, text=True)
    assert output.splitlines()[-1] == "7 left"


def test_only_the_jar_that_the_readme_names_is_packaged():
    readme = (ROOT / "clients/java/README.md").read_text()
    [version] = re.findall(r"tessel:tessel-client:([\d.]+)", readme)
    assert os.listdir(PACKAGES / "java") == [f"tessel-client-{version}.jar"]
