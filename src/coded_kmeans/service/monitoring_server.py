"""`/metrics` and `/health` over mutual TLS. Values are read only when they are requested."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler
from cryptography import x509
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Metric, ProcessCollector, generate_latest
from prometheus_client.registry import Collector

from coded_kmeans.api.config import CoordinatorConfig, ServiceConfig
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.net.addresses import create_server_socket, parse_address
from coded_kmeans.net.handshake import PROTOCOL_VERSION
from coded_kmeans.net.peer_certificates import PeerCertificate, PeerCertificates
from coded_kmeans.net.tls import create_ssl_context
from coded_kmeans.service.monitoring import MonitoredService, Sample

REVOCATION_TIMEOUT_SECONDS = 5.0


class _SampleCollector(Collector):
    def __init__(self, samples: Iterable[Sample]) -> None:
        self._samples = samples

    def collect(self) -> Iterator[Metric]:
        metrics: dict[str, Metric] = {}
        for suffix, value, labels in self._samples:
            name, metric_type = f"coded_kmeans_{suffix}", "counter" if suffix.endswith("_total") else "gauge"
            if name not in metrics:
                metrics[name] = Metric(name.removesuffix("_total"), suffix.replace("_", " "), metric_type)
            metrics[name].add_sample(name, dict(labels or {}), value)
        return iter(metrics.values())


def _read_expiry_time(certificate: Path) -> float:
    return x509.load_pem_x509_certificate(certificate.read_bytes()).not_valid_after_utc.timestamp()


def _collect_client_expiry_samples(certificates: PeerCertificates, requester: PeerCertificate) -> Iterator[Sample]:
    """Clients have no endpoint of their own, so coordinators report the certificate that each presented last."""
    expiry_times = {" ".join(requester.identity): requester.expires_at} | certificates.get_expiry_times()
    for client, expires_at in expiry_times.items():
        if not client.startswith(("worker ", "coordinator ")):
            yield Sample("client_certificate_expiry_timestamp_seconds", expires_at, {"client": client})


@asynccontextmanager
async def serve_monitoring(
    address: str, config: ServiceConfig, certificates: PeerCertificates, service: MonitoredService
) -> AsyncIterator[None]:
    expires_at, ca_expires_at = _read_expiry_time(config.certificate), _read_expiry_time(config.ca_certificate)

    @web.middleware
    async def authorize_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        with suppress(TimeoutError):
            await asyncio.wait_for(certificates.revocations_loaded.wait(), REVOCATION_TIMEOUT_SECONDS)
        if fields := request.get_extra_info("peercert"):
            certificate = PeerCertificate.parse(fields, str(request.remote))
            if certificate.identity.role in ("monitor", "admin") and not certificates.is_revoked(certificate):
                if not certificates.revocations_loaded.is_set():
                    raise web.HTTPServiceUnavailable(
                        text="the revocations are not loaded: that needs the metadata store and the workers' records\n"
                    )
                return await handler(request)
        raise web.HTTPForbidden(text="a monitor's or administrator's certificate that is not revoked is required\n")

    async def find_problem() -> str | None:
        try:
            await service.check_health()
        except UnavailableError as error:
            return str(error)
        return None

    async def get_health(_: web.Request) -> web.Response:
        problem = await find_problem()
        return web.Response(status=503 if problem else 200, text=f"{problem or 'ok'}\n")

    async def get_metrics(request: web.Request) -> web.Response:
        requester = PeerCertificate.parse(request.get_extra_info("peercert"), str(request.remote))
        samples = [
            Sample("healthy", await find_problem() is None),
            Sample("protocol_version", PROTOCOL_VERSION),
            Sample("certificate_expiry_timestamp_seconds", expires_at),
            *service.collect_samples(),
        ]
        if isinstance(config, CoordinatorConfig):
            samples.append(Sample("ca_certificate_expiry_timestamp_seconds", ca_expires_at))
            samples += _collect_client_expiry_samples(certificates, requester)
        registry = CollectorRegistry()
        registry.register(_SampleCollector(samples))
        ProcessCollector(registry=registry)
        return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})

    application = web.Application(middlewares=[authorize_request])
    application.add_routes([web.get("/health", get_health), web.get("/metrics", get_metrics)])
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    context = create_ssl_context(config.ca_certificate, config.certificate, config.private_key, server_side=True)
    try:
        try:
            await web.SockSite(runner, create_server_socket(*parse_address(address)), ssl_context=context).start()
        except OSError as error:
            raise CodedKMeansError(f"cannot listen on monitoring_address {address}: {error}") from error
        yield
    finally:
        await runner.cleanup()
