# Go and Java did not read some values as they were written

| how it showed | cause | fix |
| --- | --- | --- |
| Go read a time 30 s earlier than it was written. | Its zone's offset had seconds, as most had before standard time, and RFC 3339 leaves them out. | Such a time is stored in UTC. |
| Go read a pointer to a nil `any`, or to a zero handle, as a nil pointer. | Only a pointer to a nil pointer was [refused](some-none-read-as-none.md). | Any pointer whose target is stored as nil is `ErrBadValue`. |
| Go could write a `[]Colour`, where `Colour` is a `uint8`, but never read it. | It is stored as bytes, which Go does not convert to such a slice. | The bytes are set directly. |
| Java stored a record of two components with only the second. | `@Field` gave one component the name of another, whose value it replaced. | Such a record is `BAD_VALUE`, as it is in Go. |
| Java garbled a request that had a concurrent collection in it. | Another thread changed the collection between its length and its items. | Both come from one copy. |

**Cost.** Such a Go time loses its offset, and keeps its instant. Java copies each collection that it
writes.

**Tests.** In Go, `TestATimeKeepsItsInstantThoughItsOffsetHasSeconds` and the tests on either side of
it. In Java, `aRecordCannotStoreTwoComponentsUnderOneName` and the test after it.
