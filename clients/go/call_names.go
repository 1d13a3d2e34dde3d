package tessel

import (
	"context"
	"runtime"
	"strings"
)

type callNameKey struct{}

// Named returns a context under which `tessel top` and metrics show calls as name. By default a call
// has its body's name, such as "main.restock", or "main.restock.func1" for a literal in that function.
//
// A name is for a kind of call, so put no id in it.
func Named(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, callNameKey{}, strings.ToValidUTF8(name, "?"))
}

func nameOf(ctx context.Context, body any) string {
	if name, ok := ctx.Value(callNameKey{}).(string); ok {
		return name
	}
	name := runtime.FuncForPC(codeOf(body)).Name()
	// The name begins with its package's whole path, and that of a method value ends in "-fm".
	return strings.TrimSuffix(name[strings.LastIndexByte(name, '/')+1:], "-fm")
}
