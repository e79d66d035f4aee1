"""The wheel of `make wheel`, outside the checkout and beside another OpenSSL."""

import ctypes.util
import shutil
import site
import subprocess
import sys
import sysconfig
import venv
import zipfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
MAPPED_LIBRARIES_SCRIPT = """
import importlib.machinery, sys
importlib.machinery.ExtensionFileLoader("_transport", sys.argv[1]).load_module()
print(open("/proc/self/maps").read())
"""


def run_command(*command, **options):
    process = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


@pytest.mark.skipif(not shutil.which("micromamba"), reason="the wheel's OpenSSL comes from conda-forge")
def test_wheel_runs_a_job_without_a_compiler_and_beside_the_openssl_of_the_host(tmp_path):
    run_command(ROOT / "scripts/install-openssl", tmp_path / "openssl")
    run_command(ROOT / "scripts/build-wheel", tmp_path / "openssl", tmp_path / "dist")
    shutil.rmtree(tmp_path / "openssl")
    (wheel,) = (tmp_path / "dist").glob("*manylinux*.whl")
    with zipfile.ZipFile(wheel) as archive:
        (license_name,) = (name for name in archive.namelist() if name.endswith("LICENSE.OpenSSL.txt"))
        assert b"Apache License" in archive.read(license_name)

    venv.create(tmp_path / "venv", symlinks=True)
    site_directory = tmp_path / sysconfig.get_path("purelib", vars={"base": "venv"})
    (site_directory / "libraries.pth").write_text("\n".join(site.getsitepackages()))
    environment = {"PATH": str(tmp_path / "venv/bin")}
    run_command(
        "python", "-m", "pip", "install", "--no-deps", "--no-index", "--force-reinstall", wheel, env=environment
    )

    (module,) = site_directory.glob("coded_kmeans/net/_transport*.so")
    assert "libcrypto" not in run_command(sys.executable, "-S", "-c", MAPPED_LIBRARIES_SCRIPT, module)
    assert "SSL" not in run_command("nm", "--dynamic", module)
    assert bytes(tmp_path / "openssl") not in module.read_bytes(), "OpenSSL would load files from the build directory"
    environment["LD_PRELOAD"] = " ".join(map(ctypes.util.find_library, ("ssl", "crypto")))
    assert "identical" in run_command("coded-kmeans", "demo", env=environment, cwd=tmp_path)
