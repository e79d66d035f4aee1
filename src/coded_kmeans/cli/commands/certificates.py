"""`coded-kmeans certificate ...` and `coded-kmeans holder ...`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.output.formatting import format_time, format_value, print_table
from coded_kmeans.errors import InvalidInputError, NotFoundError

Target = Annotated[Path, typer.Argument(metavar="TARGET", help="A profile or a bundle.")]
CertificateFile = Annotated[Path, typer.Argument(metavar="FILE", help="PEM certificates.")]
HolderName = Annotated[str, typer.Argument(metavar="NAME", help="The holder's name.")]

app = typer.Typer(help="Request, sign, install, inspect and revoke certificates.")
holder_app = typer.Typer(help="Add and remove holders.")


@app.command("request")
def request_certificates(
    target: Target, is_new_key: Annotated[bool, typer.Option("--new-key", help="Replace existing keys.")] = False
) -> None:
    """Create the keys that TARGET lacks, and print its signing requests."""
    from coded_kmeans.cluster.enrollment import create_requests

    sys.stdout.buffer.write(create_requests(target, is_new_key=is_new_key))


@app.command("sign")
def sign_certificates(
    target: Target,
    request_file: Annotated[Path, typer.Argument(metavar="FILE", help="The output of `certificate request`.")],
    authority_directory: Annotated[
        Path, typer.Option("--authority", metavar="DIR", help="The directory of ca.key and etcd-ca.key.")
    ],
    validity_days: Annotated[int, typer.Option("--days", min=1, max=3650, help="The validity period.")] = 365,
) -> None:
    """Print certificates for the identities of TARGET, which must be the signer's own copy."""
    from coded_kmeans.cluster.enrollment import sign_requests

    sys.stdout.buffer.write(sign_requests(target, request_file, authority_directory, validity_days))


@app.command("install")
def install_certificates(target: Target, certificate_file: CertificateFile) -> None:
    """Install the output of `certificate sign`. A running process uses it after a restart."""
    from coded_kmeans.cluster import enrollment

    replaced_paths = enrollment.install_certificates(target, certificate_file)
    show_certificates(target)
    for path in replaced_paths:
        print(f"A replaced key is valid until it is revoked. Its certificate: {format_value(path)}", file=sys.stderr)


@app.command("status")
def show_certificates(target: Target) -> None:
    """Print when each certificate of TARGET expires."""
    from coded_kmeans.cluster.certificates import load_certificates
    from coded_kmeans.cluster.enrollment import list_credentials

    credentials = list_credentials(target)
    names = {each.certificate.resolve(): " ".join(each.identity) for each in credentials}
    names |= {each.ca_certificate.resolve(): "authority" for each in credentials}
    rows = [
        (name, format_time(load_certificates(path)[0].not_valid_after_utc.timestamp()) if path.exists() else None, path)
        for path, name in names.items()
    ]
    print_table([("CERTIFICATE", "EXPIRES", "FILE"), *rows])


@app.command("revoke")
def revoke_certificates(certificate_file: CertificateFile, profile: options.Profile) -> None:
    """Permanently revoke the key of each certificate in FILE, with every other certificate for that key."""
    from coded_kmeans.api.config import Profile, load_config
    from coded_kmeans.cluster.certificates import load_certificates
    from coded_kmeans.cluster.etcd_revocations import format_etcd_revocation_id, is_etcd_certificate
    from coded_kmeans.net.peer_certificates import compute_key_revocation_id

    [own_certificate] = load_certificates(load_config(profile, Profile).certificate)
    certificates = load_certificates(certificate_file)
    revocable = [each for each in certificates if each.issuer == own_certificate.issuer != each.subject]
    etcd_certificates = [each for each in certificates if is_etcd_certificate(each, own_certificate.issuer)]
    if not revocable and not etcd_certificates:
        raise InvalidInputError(f"{certificate_file} has no certificate that this cluster's CA issued to an identity")
    if any(each.public_key() == own_certificate.public_key() for each in revocable):
        raise InvalidInputError(
            f"{profile} uses a key of {certificate_file}; install a new key before revoking it: `certificate install` "
            "keeps the old certificate as NAME.crt.replaced-ID, which is then the file to revoke"
        )
    subjects = {
        compute_key_revocation_id(each.serial_number): f"a key of {each.subject.rfc4514_string()}" for each in revocable
    }
    for each in etcd_certificates:
        subjects[format_etcd_revocation_id(each)] = f"an etcd certificate of {each.subject.rfc4514_string()}"
    with options.open_client(profile) as client:
        client.add_revocations(list(subjects), subjects=subjects)
    states = dict.fromkeys(revocable, "Revoked") | dict.fromkeys(etcd_certificates, "Revoked for etcd")
    print_table((states.get(each, "Not revoked (another CA)"), each.subject.rfc4514_string()) for each in certificates)
    if etcd_certificates:
        print("Run `cluster up` on each etcd host that does not run under `cluster up --restart`.", file=sys.stderr)


@holder_app.command("add")
def add_holder(directory: options.ClusterDirectory, name: HolderName) -> None:
    """Write a profile without a key, and print its path. The holder then runs `certificate request`."""
    from coded_kmeans.cluster.directory import add_holder_profile

    print(format_value(add_holder_profile(directory, name)))


@holder_app.command("remove")
def remove_holder(directory: options.ClusterDirectory, name: HolderName) -> None:
    """Permanently revoke every certificate of a holder. Its acknowledged uploads stay in their jobs."""
    from coded_kmeans.cluster.directory import get_client_identity
    from coded_kmeans.net.peer_certificates import compute_identity_revocation_id

    identity = get_client_identity(name)
    if identity.role != "holder" or name not in {path.stem for path in directory.glob("profiles/*.toml")}:
        raise NotFoundError(f"{directory / 'profiles'} has no holder named {name!r}")
    with options.open_client(directory / "profiles" / "admin.toml") as client:
        revocation_id = compute_identity_revocation_id(identity)
        client.add_revocations([revocation_id], subjects={revocation_id: f"holder {name}"})
    print(f"Removed holder {name}")
