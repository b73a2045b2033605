package config

import (
	_ "embed" // The defaults are YAML, read by the same code as a user's file.
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

const (
	minCacheMemory     = 64 << 10
	maxEscalationRate  = 100_000_000
	maxDeliveryReserve = time.Minute
	// maxCoalescingDelay is well below the queueing delay at which a cache defers reads.
	maxCoalescingDelay    = 2 * time.Millisecond
	minBuilderMemory      = 1 << 20
	minStorageCacheMemory = 1 << 20
)

var (
	//go:embed default.yaml
	defaultYAML []byte
	//go:embed default_views.yaml
	defaultViewsYAML []byte
)

// Default returns a new copy of the default configuration.
func Default() *Config {
	cfg, err := Parse("(defaults)", nil)
	if err != nil {
		panic(fmt.Sprintf("the embedded default configuration is invalid: %v", err))
	}
	return cfg
}

// Load reads a user's configuration file. An empty fileName gives the defaults.
func Load(fileName string) (*Config, error) {
	cfg, err := LoadStored(fileName)
	if err == nil && cfg.strictError != nil {
		return nil, cfg.strictError
	}
	return cfg, err
}

// GetStrictError returns the mistakes for which Load refuses the text, or nil.
func (c *Config) GetStrictError() error { return c.strictError }

// LoadStored is as Load for a file with which a cluster may already run. Like Parse, it accepts the mistakes of
// yamlfile.Field.FailUnlessStored.
func LoadStored(fileName string) (*Config, error) {
	if fileName == "" {
		return Default(), nil
	}
	content, err := yamlfile.ReadFile(fileName)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	return Parse(fileName, content)
}

// Parse applies content to the defaults: `paths` replaces the default paths as a whole, `views`
// adds or replaces views by name, and any other omitted field keeps its default. Each error names
// fileName, a line and a field.
func Parse(fileName string, content []byte) (*Config, error) {
	return ParseTyped(fileName, content, Typing{})
}

// ParseTyped is Parse with the columns of the SQL tables. Without them, a view over such a table has a View.Refusal.
func ParseTyped(fileName string, content []byte, typing Typing) (*Config, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	b := &builder{config: &Config{Text: string(text), Typing: typing, fileName: fileName}}
	if err := b.readFile("default.yaml", defaultYAML, true); err != nil {
		return nil, err
	}
	if err := b.readFile("default_views.yaml", defaultViewsYAML, true); err != nil {
		return nil, err
	}
	if len(content) > yamlfile.MaxFileBytes {
		// Decoding must not shrink a file that ReadFile has cut.
		text = content
	}
	if err := b.readFile(fileName, text, false); err != nil {
		return nil, err
	}
	b.linkTables()
	for _, table := range b.config.Tables {
		table.BaseTables = []string{table.Name}
		if table.View != nil {
			table.BaseTables = table.View.BaseTables
		}
	}
	for _, document := range b.documents {
		if err := document.GetError(); err != nil {
			return nil, err
		}
		b.config.strictError = errors.Join(b.config.strictError, document.GetStrictError())
	}
	return b.config, nil
}

// builder accumulates the files that make one Config.
type builder struct {
	config    *Config
	documents []*yamlfile.Document
	paths     []pathDeclaration
	views     []viewDeclaration
	postgres  yamlfile.Field
}

type viewDeclaration struct {
	view      *View
	field     yamlfile.Field
	isDefault bool
}

func (b *builder) readFile(fileName string, content []byte, isDefault bool) error {
	document, err := yamlfile.Parse(fileName, content)
	if err != nil {
		return err
	}
	b.documents = append(b.documents, document)
	fields := document.Root.GetMapping("paths", "views", "escalation", "cache", "builder", "storage", "postgres")
	b.postgres = fields["postgres"]
	if paths := fields["paths"]; paths.Node != nil {
		if !isDefault {
			b.paths = nil
		}
		b.paths = append(b.paths, parsePaths(paths)...)
	}
	for _, field := range listBoundedEntries(fields["views"], MaxTableCount) {
		checkName(field, "view", field.Name)
		b.views = slices.DeleteFunc(b.views, func(other viewDeclaration) bool { return other.field.Name == field.Name })
		b.views = append(b.views, viewDeclaration{view: parseView(field), field: field, isDefault: isDefault})
	}
	b.config.Escalation.applyField(fields["escalation"])
	b.config.Cache.applyField(fields["cache"])
	b.config.Builder.applyField(fields["builder"])
	b.config.Storage.applyField(fields["storage"])
	return document.GetError()
}

func listBoundedEntries(field yamlfile.Field, maxCount int) []yamlfile.Field {
	entries := field.ListEntries()
	if len(entries) > maxCount {
		field.Fail("%d entries exceed the limit of %d", len(entries), maxCount)
		return entries[:maxCount]
	}
	return entries
}

func (e *Escalation) applyField(field yamlfile.Field) {
	fields := field.GetMapping("max_rate", "max_bypass_bandwidth", "bypass_form")
	if removed := fields["bypass_form"]; removed.IsSet() {
		removed.FailUnlessStored("this setting no longer exists; remove it")
	}
	e.MaxRate = fields["max_rate"].ParseInt(e.MaxRate, 0, maxEscalationRate)
	e.MaxBypassBandwidth = fields["max_bypass_bandwidth"].ParseSize(e.MaxBypassBandwidth)
}

func (c *Cache) applyField(field yamlfile.Field) {
	fields := field.GetMapping("max_memory", "delivery_reserve", "coalescing_delay")
	c.MaxMemory = fields["max_memory"].ParseSize(c.MaxMemory)
	if fields["max_memory"].IsSet() && c.MaxMemory < minCacheMemory {
		fields["max_memory"].Fail("%d bytes is below the minimum of 64KiB; a plain integer is bytes", c.MaxMemory)
	}
	c.DeliveryReserve = fields["delivery_reserve"].ParseDuration(c.DeliveryReserve, 0, maxDeliveryReserve)
	if delay := fields["coalescing_delay"]; delay.IsSet() {
		c.CoalescingDelay = new(delay.ParseDuration(0, 0, maxCoalescingDelay))
	}
}

func (b *Builder) applyField(field yamlfile.Field) {
	memory := field.GetMapping("max_memory")["max_memory"]
	if b.MaxMemory = memory.ParseSize(b.MaxMemory); memory.IsSet() && b.MaxMemory < minBuilderMemory {
		memory.Fail("%d bytes is below the minimum of 1MiB; a plain integer is bytes", b.MaxMemory)
	}
}

func (s *Storage) applyField(field yamlfile.Field) {
	memory := field.GetMapping("cache_memory")["cache_memory"]
	if s.CacheMemory = memory.ParseSize(s.CacheMemory); memory.IsSet() && s.CacheMemory < minStorageCacheMemory {
		memory.Fail("%d bytes is below the minimum of 1MiB; a plain integer is bytes", s.CacheMemory)
	}
}
