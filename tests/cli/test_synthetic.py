import json

from tests.cli.support import wait_until
from tests.cli.test_deployment import ADMIN, DATA, PROFILES, create_bundles, start_bundles


def test_job_with_stored_masks_is_verified(runner):
    with create_bundles(runner, [{"coordinator": True}, {}, {}, {}]) as bundles:
        start_bundles(runner, bundles)
        runner.run_command("synthetic", "create", *PROFILES, "--stored-masks")
        runner.run_command("synthetic", "upload", "latest", "--holder-index", "0,1,2", *PROFILES)
        wait_until(lambda: runner.read_json("job", "status", "latest", *ADMIN)["masks"]["coverage"] == 1)
        runner.run_command("job", "seal", "latest", *ADMIN)
        runner.run_command("job", "wait", "latest", *ADMIN)
        reports = [f"report-{index}.json" for index in range(3)]
        for index, report in enumerate(reports):
            runner.run_command("synthetic", "verify", "latest", "--holder-index", index, "--report", report, *PROFILES)
        assert json.loads(runner.run_command("synthetic", "combine", *reports, *DATA))["verified"]
