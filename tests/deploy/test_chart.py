"""The chart makes valid objects for a new Kubernetes. It needs no cluster, so `make test` runs it.

`make test-kubernetes` installs the chart on 1.20, for which it makes older kinds of objects.
"""

from pathlib import Path

import helm_python as helm
import kubernetes_validate
import pytest
import yaml

CHART = Path(__file__).resolve().parents[2] / "deploy/kubernetes/chart"


def test_helm_finds_no_error():
    assert not helm.lint(CHART)["errors"]


@pytest.mark.parametrize("has_store", [False, True])
def test_every_object_is_valid(has_store):
    texts = helm.Chart.load(CHART).render({"store": {"enabled": has_store}}).values()
    objects = [one for text in texts for one in yaml.safe_load_all(text) if one]
    assert objects
    for one in objects:
        kubernetes_validate.validate(one, "1.37", strict=True)
