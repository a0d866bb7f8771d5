# A public key that was taken for a secret

The choice below left a hole, and [S9](bugs/s9-public-key-taken-for-a-secret.md) replaced it.

`--token-key` takes a public key in PEM, or else a shared secret. So a public key in any other form became a secret, with which anyone could sign a service's token. A PEM file that PowerShell had saved as UTF-16 was enough.
The honest tokens were then refused, so it could last only beside another key that worked.

| option | verdict |
| --- | --- |
| A flag for each kind of key | Exact, but every cluster that follows the guide would have to change |
| Allow only some shapes of secret | Existing secrets are any bytes, and a key in base64 has the shape of one |
| **Refuse a file in which a key shows, also inside base64 or hex** | Chosen. The first version looked only at the whole file, and missed a key in JSON, or a PEM file in base64 |

The 32 bare bytes of an Ed25519 key can't be told from a secret, and nor can a bare point or modulus.
