"""The checks of deploy/, one in each module `on_NAME`. Start them through `run`."""

import importlib
import sys
from pathlib import Path

from sandbox import Network

name, folder = sys.argv[1], Path(sys.argv[2])
importlib.import_module(f"on_{name}").check(Network(folder, folder / "bundle"), folder / "bundle/deploy")
print("1 passed, 0 failed")
