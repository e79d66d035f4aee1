"""The native transport and the host's OpenSSL: its version, and its configuration, which a process reads once."""

import contextlib
import os
import shlex
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from tests.net.test_tls import ECHO_SERVER, create_client_context, open_stream

AES_128, AES_256, CHACHA20 = "TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"
CLIENT_SCRIPT = """
import asyncio, sys
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.tls import TlsNetwork

asyncio.run(TlsNetwork(*sys.argv[2:]).connect(sys.argv[1], Identity("worker", "0")))
"""


@contextlib.contextmanager
def start_process(harness, script, address, worker_name, cipher_suites):
    config_path = harness.directory / f"openssl-{worker_name}.cnf"
    config_path.write_text(
        "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = policy\n"
        f"[policy]\nCiphersuites = {cipher_suites}\n"
    )
    command = [sys.executable, "-c", script, address, *harness.issue_certificate("worker", worker_name)]
    environment = {**os.environ, "OPENSSL_CONF": str(config_path)}
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize(("enabled_suite", "disabled_suite"), [(AES_256, CHACHA20), (CHACHA20, AES_256)])
def test_servers_and_clients_use_only_the_cipher_suites_of_their_host(harness, enabled_suite, disabled_suite):
    async def run_test():
        address = harness.reserve_address()
        with start_process(harness, ECHO_SERVER, address, "0", f"{AES_128}:{enabled_suite}") as server:
            assert server.stdout.readline() == "\n"
            _, writer = await open_stream(harness, address, create_client_context(harness))
            assert writer.get_extra_info("cipher")[0] == enabled_suite
            with start_process(harness, CLIENT_SCRIPT, address, "1", f"{AES_128}:{disabled_suite}") as client:
                assert "must enable a common 256-bit cipher suite" in client.stdout.read()

    harness.run_test(run_test)


def test_host_without_a_256_bit_cipher_suite_is_refused(harness):
    async def run_test():
        with start_process(harness, CLIENT_SCRIPT, harness.reserve_address(), "1", AES_128) as client:
            assert f"CodedKMeansError: neither {AES_256} nor {CHACHA20} is enabled in this host" in client.stdout.read()

    harness.run_test(run_test)


def test_headers_of_openssl_1_1_1_stop_the_build(tmp_path):
    source = tmp_path / "old_openssl.c"
    source.write_text(
        "#include <openssl/ssl.h>\n#undef OPENSSL_VERSION_NUMBER\n#define OPENSSL_VERSION_NUMBER 0x1010117fL\n"
        f'#include "{Path(__file__).parents[2]}/src/coded_kmeans/net/native/stream.c"\n'
    )
    command = [*shlex.split(sysconfig.get_config_var("CC")), "-fsyntax-only", source]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode != 0 and "needs the headers of OpenSSL 3 or later" in process.stderr
