# Requests that an older host would misread

Release 0.2.0 changed the meaning of `DELETE /v1/disks/{name}` from a purge to a reversible delete, and added
`?purge=true&id=ID`. A host of 0.1.0 ignores the query. During a rolling upgrade, a plain delete that reached it was
irreversible, and a purge of a deleted disk by id destroyed the live disk of that name. Both were reproduced with the
0.1.0 binary.

What each release refuses:

| Unknown | 0.1.0 | 0.2.0 |
|---|---|---|
| Path or method | yes | yes |
| Field of a JSON body that the route has | yes | yes |
| Query parameter | only on `sleep` and `list` | yes |
| Body on a route without one | no | yes |
| Header | no | no |

| Option | Result |
|---|---|
| The client checks the version in its clock probe | Protects only our client, and a load balancer can send the probe and the request to different releases |
| A header with the required version | Both released hosts ignore it |
| `/v2` for every request with effects | Safe, but a new CLI could not sleep or drain an old host, nor a new host forward to it, which an upgrade needs |
| **A new path for each new meaning** | Every release refuses it, whoever sends it. The rest keeps working |

The price is that a host of 0.2.0 refuses the new delete although it would have read the old one correctly. A delete is
never forwarded, so any upgraded host can take it. A fallback to the old route after a probe would bring the race back.

Old hosts answer an unknown path with `not_found`, which a caller of a delete takes for success. The client recognizes
their message and reports `unknown_route`, which new hosts send themselves. A test freezes the inputs of the routes of
0.1.0; it is why an expiring snapshot is a `POST` to the collection instead of a body on the existing `PUT`.
