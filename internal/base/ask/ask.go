// Package ask puts a question to a person before a step that cannot be taken back.
package ask

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"
)

// Possible reports whether a person would see a question, and could answer it.
func Possible(keyboard io.Reader, screen io.Writer) bool {
	return isTerminal(keyboard) && isTerminal(screen)
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// Yes prints a warning, and reports whether the answer is yes.
func Yes(keyboard io.Reader, screen io.Writer, warning string) bool {
	fmt.Fprint(screen, warning, " Type yes to go on: ")
	answer, _ := bufio.NewReader(keyboard).ReadString('\n')
	return strings.EqualFold(strings.TrimSpace(answer), "yes")
}
