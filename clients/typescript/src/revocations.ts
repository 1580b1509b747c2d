// Refuses revoked certificates.

import { type ConnectionOptions, checkServerIdentity } from "node:tls";

/** A line of a cluster's `ca.pem` that holds a revocation list, as hexadecimal DER. */
const CARRIED_LIST = /Revocation list: \S*/g;

/** Obeys the lists that `ca` carries, and those in `crl`. */
export function withRevocationLists(tls: ConnectionOptions): ConnectionOptions {
  const texts = (files: ConnectionOptions["ca"]) => [files || []].flat().map((it) => String(Buffer.from(it)));
  const carried = String(texts(tls.ca).join("\n").match(CARRIED_LIST) ?? "").toUpperCase();
  return {
    ...tls,
    // Node reads only the first list of a PEM file, and `ca.crl` has one for each authority.
    crl: texts(tls.crl).flatMap((text) => text.split(/(?=-----BEGIN X509 CRL-----)/)),
    // OpenSSL would need a list for every authority, and a clock that is not behind the list's. The carried
    // lists are as trusted as their file, and a serial number has 120 random bits, so a search is enough.
    checkServerIdentity: (host, certificate) =>
      carried.includes(certificate.serialNumber.padStart(32, "0"))
        ? new Error("the certificate is revoked")
        : (tls.checkServerIdentity ?? checkServerIdentity)(host, certificate),
  };
}
