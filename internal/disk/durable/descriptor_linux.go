package durable

import (
	"fmt"
	"os"
)

// GetDescriptorPath returns a path that names directory for as long as it is open.
func GetDescriptorPath(directory *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d", directory.Fd())
}
