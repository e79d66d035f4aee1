# Keys, revocation and monitoring

## Revocation

A CRL in the TLS context would not close established connections, and signing it needs the offline CA key. A revocation
is instead a record like a tombstone: in the metadata, copied to every worker, and merged back after a restore. The set
only grows, and the object name is its whole content, so a worker needs no read at start-up.

Revoking one serial number is wrong once renewal keeps the key: whoever has the key uses another certificate for it.
Python's `ssl` exposes the serial number but not the public key, and parsing it would import `cryptography.x509` in every
worker. So the CA puts 88 bits of the key identifier in the serial number, and a revocation names that prefix.

A coordinator that has just started has not read the revocations. It checks each request again after it has reconciled.

## Renewal and upload fingerprints

A fingerprint under a new key would make a retry look like other rows under the same name: a refusal for a file, and a
second upload for an unnamed array, whose name is also a MAC. Renewal therefore keeps the key, and a replacement saves
the old fingerprint key next to the new one. A separate secret from the start would have added a file to every profile.

## Who reads results

Any holder could read the centers of any job, including jobs from before it joined. It now needs an upload in the job.
Other holders' upload names are blanked, not dropped: a bank still sees who takes part and with how many rows.

## Monitoring

`prometheus_client.start_http_server` was not used: it reads the service's state from other threads and cannot check a
certificate's role. The endpoint is aiohttp on the service's loop, is imported only if configured, and reads counters that
already existed. The monitor has its own role, because the administrator's key can delete jobs.

One systemd unit per host runs `cluster up --restart`. Units per process would need the launcher's etcd bootstrap and
rejoin logic a second time.

## "Fatal error on SSL protocol"

A hedged etcd read cancelled its losing requests. When that met the end of a TLS handshake, uvloop wrote to the closed
transport. Cancelling reads at random within 30 ms gave the error 5 times in 1,306 requests. With requests left to
finish, it gave none in 4,440, and the connections are reused.
