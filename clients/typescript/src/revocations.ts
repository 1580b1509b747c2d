// Refuses revoked certificates.

import { type ConnectionOptions, checkServerIdentity, createSecureContext } from "node:tls";

/** A line of a cluster's `ca.pem` that holds a revocation list, as hexadecimal DER. */
const CARRIED_LIST = /(?<=Revocation list: )\S*/g;

/**
 * Obeys the lists that `ca` carries, and those in `crl`. OpenSSL would need a list for every authority, and a
 * clock that is not behind the list's. The lists are as trusted as the authority's file, so a search is enough.
 */
export function withRevocationLists({ crl, ...tls }: ConnectionOptions): ConnectionOptions {
  const texts = (files: ConnectionOptions["ca"]) => [files || []].flat().map((it) => String(Buffer.from(it)));
  const carried = texts(tls.ca).join("\n").match(CARRIED_LIST) ?? [];
  // Node reads only the first list of a PEM file, and `ca.crl` has one for each authority.
  const given = texts(crl).flatMap((text) => text.split(/(?=-----BEGIN X509 CRL-----)/));
  // This throws if a list is empty or malformed.
  if (given.length > 0) createSecureContext({ ca: tls.ca, crl: given });
  const lists = Buffer.concat([
    ...carried.map((hex) => Buffer.from(hex, "hex")),
    ...given.map((pem) => Buffer.from(pem.split("-----")[2] ?? "", "base64")),
  ]);
  return {
    ...tls,
    checkServerIdentity: (host, certificate) =>
      isListed(BigInt(`0x${certificate.serialNumber}`), lists)
        ? new Error("the certificate is revoked")
        : (tls.checkServerIdentity ?? checkServerIdentity)(host, certificate),
  };
}

/** An entry of a list is the serial number as a DER integer, and then one of the two forms of a time. */
function isListed(serial: bigint, lists: Buffer): boolean {
  const length = (serial.toString(2).length >> 3) + 1;
  const integer = `02${length.toString(16).padStart(2, "0")}${serial.toString(16).padStart(2 * length, "0")}`;
  return ["170d", "180f"].some((time) => lists.includes(integer + time, 0, "hex"));
}
