package config

import "github.com/betterfield/freshpath/internal/yamlfile"

// parseView reads the definition of the view called field.Name.
func parseView(field yamlfile.Field) *View {
	view := &View{Name: field.Name}
	for _, input := range field.GetMapping("inputs")["inputs"].Require().ListItems() {
		view.Inputs = append(view.Inputs, input.ParseString())
	}
	return view
}
