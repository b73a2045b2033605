package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/testing/history"
)

type checkCommand struct {
	Histories        []string       `arg:"" name:"history" help:"Files that load recorded. Give those of every writer of the keys."`
	ClockUncertainty *time.Duration `help:"Largest difference between the recording machines' clocks. Required for several histories."`
	ReturnDelay      time.Duration  `default:"100ms" help:"Longest scheduling delay between a client's last age check and the recorded end of its read."`
	MinAnswers       int64          `default:"1000" help:"Reject a history with fewer verified answers."`
	AllowNoReadBack  bool           `help:"Accept a history whose written keys were not all read back."`
	AllowNoSamples   bool           `help:"Accept a history without escalation samples, leaving P5 unchecked."`
}

func (c *checkCommand) Validate() error {
	if len(c.Histories) > 1 && c.ClockUncertainty == nil {
		return errors.New("several histories need --clock-uncertainty (0s if one machine recorded them and its clock was not set)")
	}
	if c.ReturnDelay < 0 || c.ClockUncertainty != nil && *c.ClockUncertainty < 0 || c.MinAnswers < 1 {
		return errors.New("--return-delay and --clock-uncertainty must not be negative, and --min-answers must be positive")
	}
	return nil
}

func (c *checkCommand) Run(ctx context.Context) error {
	options := history.Options{
		ReturnDelay: c.ReturnDelay, MinAnswerCount: c.MinAnswers, AllowsNoReadBack: c.AllowNoReadBack, AllowsNoSamples: c.AllowNoSamples,
	}
	if c.ClockUncertainty != nil {
		options.ClockUncertainty = *c.ClockUncertainty
	}
	return printVerdict(history.CheckFiles(ctx, options, c.Histories...))
}

// printVerdict takes the results of a check.
func printVerdict(report *history.Report, err error) error {
	if err != nil {
		return err
	}
	fmt.Print(report)
	if report.Err() != nil {
		return history.ErrRejected
	}
	return nil
}
