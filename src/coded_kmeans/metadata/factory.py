"""Selects the metadata store that a configuration names."""

import ssl
from collections.abc import Callable, Sequence
from pathlib import Path

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.metadata.interface import MetadataStore
from coded_kmeans.metadata.sqlite import SqliteStore
from coded_kmeans.net.addresses import NO_ROUTES, Routes


def open_store(
    data_directory: Path,
    etcd_endpoints: Sequence[str] = (),
    etcd_ca_certificate: Path | None = None,
    etcd_certificate: Path | None = None,
    etcd_private_key: Path | None = None,
    check_volume: Callable[[], None] = lambda: None,
    routes: Routes = NO_ROUTES,
) -> MetadataStore:
    """Open etcd at `etcd_endpoints`, or `data_directory/metadata.sqlite` if there are none."""
    if not etcd_endpoints:
        return SqliteStore(data_directory / "metadata.sqlite", check_volume)
    if etcd_ca_certificate is None or etcd_certificate is None or etcd_private_key is None:
        raise InvalidInputError("etcd_endpoints requires etcd_ca_certificate, etcd_certificate and etcd_private_key")
    from coded_kmeans.metadata.etcd import EtcdStore

    context = create_etcd_ssl_context(etcd_ca_certificate, etcd_certificate, etcd_private_key)
    return EtcdStore(etcd_endpoints, context, routes)


def create_etcd_ssl_context(ca_certificate: Path, certificate: Path, private_key: Path) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=ca_certificate)
        context.load_cert_chain(certificate, private_key)
    except OSError as error:
        raise InvalidInputError(f"cannot load {ca_certificate}, {certificate} and {private_key}: {error}") from error
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context
