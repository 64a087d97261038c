"""`certificates revoke` covers what it reports, and no later command undoes it."""

import shutil

import pytest

from test_revocation import connect_rpc, issue_credentials


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)


def test_revocation_without_effect_is_refused(cluster, tmp_path):
    directory = cluster.directory / "certificates"
    cluster.run("certificates", "issue", "storage", "foreign", "--directory", tmp_path / "other")
    for path in (
        directory / "operator/ca-cert.pem",
        directory / "controller-0/etcd/client-cert.pem",
        tmp_path / "other/foreign/client-cert.pem",
    ):
        arguments = ["revoke", "--force", "--certificate", path]
        assert "no effect" in cluster.run("certificates", *arguments, expected_status=1).stderr


def test_name_covers_renamed_credentials_without_record(cluster):
    credentials = issue_credentials(cluster, "operator", "alice")
    shutil.rmtree(credentials.parent / ".issued/alice")
    former_credentials = credentials.rename(credentials.parent / "alice.old")
    issue_credentials(cluster, "operator", "alice")
    assert len(cluster.run_json("certificates", "revoke", "alice")["revoked"]) == 2
    with pytest.raises(OSError):
        connect_rpc(cluster, "storage-0", former_credentials)


def revoke_without_directory(cluster, certificate, tmp_path):
    remote = shutil.copytree(cluster.directory / "certificates/operator", tmp_path / "remote")
    shutil.copy(certificate.parent / "client.toml", remote)
    cluster.run("certificates", "revoke", "--certificate", certificate, "--cluster", remote)


def test_renewal_skips_a_revocation_that_only_the_cluster_records(cluster, tmp_path):
    certificate = issue_credentials(cluster, "operator", "alice") / "client-cert.pem"
    revoke_without_directory(cluster, certificate, tmp_path)
    names = cluster.run_json("certificates", "renew", "--all")["names"]
    assert "operator" in names and "alice" not in names


def test_forced_rotation_skips_a_revocation_that_only_the_cluster_records(cluster, tmp_path):
    certificate = issue_credentials(cluster, "operator", "alice") / "client-cert.pem"
    revoked_text = certificate.read_text()
    revoke_without_directory(cluster, certificate, tmp_path)
    cluster.run("certificates", "rotate", "trust")
    cluster.stop_all()
    cluster.start_all()
    cluster.run("certificates", "rotate", "reissue", "--force")
    assert certificate.read_text() == revoked_text


def test_revoked_credentials_are_renewed_only_by_name(cluster, tmp_path):
    paths = [
        issue_credentials(cluster, "operator", name) / "client-cert.pem"
        for name in ("alice", "bob")
    ]
    cluster.run("certificates", "revoke", "alice")
    revoked_certificates = [paths[0].read_text()]
    assert "bob" in cluster.run_json("certificates", "renew", "--all")["names"]
    revoked_certificates.append(paths[1].read_text())
    revoke_without_directory(cluster, paths[1], tmp_path)

    cluster.run("certificates", "rotate", "trust")
    cluster.stop_all()
    cluster.start_all()
    cluster.run("certificates", "rotate", "reissue")
    cluster.run("certificates", "rotate", "retire", "--force")
    assert [path.read_text() for path in paths] == revoked_certificates
    cluster.run("certificates", "renew", "alice")
    assert paths[0].read_text() != revoked_certificates[0]
