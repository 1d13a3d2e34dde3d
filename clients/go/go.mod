module tessel/clients/go

go 1.25.0

require (
	github.com/ebitengine/purego v0.11.3
	github.com/vmihailenco/msgpack/v5 v5.4.1
)

require github.com/vmihailenco/tagparser/v2 v2.0.0 // indirect
