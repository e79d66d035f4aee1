"""The unit that creates the nightly job, as far as it can run without systemd."""

import re

from tests.support.guides import ROOT
from tests.unattended.test_participate import list_start_hours

UNIT = (ROOT / "deploy/coded-kmeans-nightly.service").read_text()
TIMER = (ROOT / "deploy/coded-kmeans-nightly.timer").read_text()


def test_missed_job_is_created_only_if_it_closes_before_the_next_one_is_due():
    due_hour = int(re.search(r"^OnCalendar=\S+ (\d+):", TIMER, re.MULTILINE)[1])
    open_hours = int(re.search(r"--cutoff-after (\d+)", UNIT)[1])
    delays = sorted((hour - due_hour) % 24 for hour in list_start_hours(UNIT))
    assert "\nPersistent=true\n" in TIMER
    assert delays == list(range(16)) and delays[-1] + 1 + open_hours < 24
